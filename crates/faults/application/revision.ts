/** Each deploy of a run replaces this file with a higher number. */
export const REVISION = 1;
