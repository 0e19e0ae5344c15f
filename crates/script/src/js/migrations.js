/** Calls each of `steps`, a `migrate` with its `fromVersion`, after the one before it has ended. */
export async function runMigrations(object, steps) {
  // Through `call`, the migration would be a strand (`execution/races`).
  for (const [migrate, fromVersion] of steps) await migrate.bind(object)(fromVersion);
}

/** Gives a `Map` or a `Set` the `contents` that `listContents` would return. */
export function replaceContents(collection, contents) {
  collection.clear();
  if (collection instanceof Set) for (const element of contents) collection.add(element);
  else for (let index = 0; index < contents.length; index += 2) collection.set(contents[index], contents[index + 1]);
}
