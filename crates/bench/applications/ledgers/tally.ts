/** The number of writes of a field or an entry, and the sum of their amounts. */
export type Tally = [version: number, amount: number];
