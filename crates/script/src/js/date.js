// Makes `Date` deterministic: the current time is the transaction's, and the local time zone is UTC.

import { host } from "vatline:host";

const NativeDate = globalThis.Date;
const { prototype, UTC } = NativeDate;
const parseInLocalZone = NativeDate.parse;
const HAS_ZONE = /(?:[\d\s](?:Z|UTC?|GMT|[ECMP][SD]T)|:\d\d(?:\.\d+)?\s*[+-]\d\d)/i;
const ISO_DATE = /^(?:[+-]\d\d)?\d{4}(?:-\d\d){0,2}$/;

function parse(value) {
  const text = `${value}`;
  if (ISO_DATE.test(text) || HAS_ZONE.test(text)) return parseInLocalZone(text);
  return parseInLocalZone(/\dT\d/.test(text) ? `${text}Z` : `${text} UTC`);
}

function Date(...parts) {
  if (new.target === undefined) return new Date().toString();
  let time = parts[0];
  if (parts.length === 0) time = host.getTime();
  else if (parts.length > 1) time = UTC(...parts);
  else if (typeof time === "string") time = parse(time);
  return Reflect.construct(NativeDate, [time], new.target);
}

function formatWith(format) {
  return function () {
    const [weekday, day, month, year, time] = this.toUTCString().replace(",", "").split(" ");
    return time === undefined ? "Invalid Date" : format(`${weekday} ${month} ${day} ${year}`, `${time} GMT+0000`);
  };
}

for (const unit of ["FullYear", "Month", "Date", "Day", "Hours", "Minutes", "Seconds", "Milliseconds"]) {
  prototype[`get${unit}`] = prototype[`getUTC${unit}`];
  if (unit !== "Day") prototype[`set${unit}`] = prototype[`setUTC${unit}`];
}
prototype.getTimezoneOffset = () => 0;
prototype.toString = prototype.toLocaleString = formatWith((date, time) => `${date} ${time}`);
prototype.toDateString = prototype.toLocaleDateString = formatWith((date) => date);
prototype.toTimeString = prototype.toLocaleTimeString = formatWith((_date, time) => time);
delete prototype.getYear;
delete prototype.setYear;
prototype.constructor = Date;
globalThis.Date = Object.assign(Date, { prototype, now: host.getTime, parse, UTC });
