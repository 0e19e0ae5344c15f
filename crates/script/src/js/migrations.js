/** Calls each of `steps`, a `migrate` with its `fromVersion`, after the one before it has ended. */
export async function runMigrations(object, steps) {
  for (const [migrate, fromVersion] of steps) await migrate.call(object, fromVersion);
}
