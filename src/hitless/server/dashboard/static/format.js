const DURATION_UNITS = [["d", 86400], ["h", 3600], ["min", 60], ["s", 1]];
const numberFormat = new Intl.NumberFormat("en");
const valueFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

export const formatNumber = numberFormat.format;
export const formatValue = valueFormat.format;
export const formatName = (name) => name.replaceAll("_", " ");
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatMemory = (mib) => (mib < 1024 ? `${Math.round(mib)} MiB` : `${formatValue(mib / 1024)} GiB`);

const getOffsetMinutes = (time) => -new Date(time * 1000).getTimezoneOffset();
export const formatLocalTime = (time) => new Date((time + getOffsetMinutes(time) * 60) * 1000).toISOString().slice(0, 19);

// Returns the date, the time and the browser's zone, as in "2027-01-09 03:15:00 UTC+1".
export function formatTime(time) {
  const [offsetMinutes, local] = [getOffsetMinutes(time), formatLocalTime(time).replace("T", " ")];
  const [hours, minutes] = [Math.floor(Math.abs(offsetMinutes) / 60), Math.abs(offsetMinutes) % 60];
  const offset = `${offsetMinutes < 0 ? "-" : "+"}${hours}${minutes ? `:${minutes}` : ""}`;
  return `${local} UTC${offsetMinutes ? offset : ""}`;
}

export function formatDuration(duration_s) {
  if (duration_s < 60) return `${Math.max(duration_s, 0).toFixed(duration_s < 10 ? 1 : 0)} s`;
  const index = DURATION_UNITS.findIndex(([, unit_s]) => duration_s >= unit_s);
  const [[major, major_s], [minor, minor_s]] = DURATION_UNITS.slice(index);
  const minorCount = Math.floor((duration_s % major_s) / minor_s);
  return `${Math.floor(duration_s / major_s)} ${major}${minorCount ? ` ${minorCount} ${minor}` : ""}`;
}

export const formatOffset = (time, now) =>
  time >= now ? `in ${formatDuration(time - now)}` : `${formatDuration(now - time)} ago`;
