/** The deploy benchmark replaces this module with generated code. */
export function getRevision(): number {
  return 0;
}
