/** Calls each of `steps`, a `migrate` with its `fromVersion`, after the one before it has ended. */
export async function runMigrations(object, steps) {
  // Through `call`, the migration would be a strand (`execution/races`).
  for (const [migrate, fromVersion] of steps) await migrate.bind(object)(fromVersion);
}
