"use strict";
// The page of one feed. Times are milliseconds since the epoch, and are shown in the browser's time zone.

/** @typedef {{start: number, end: number, estimated?: boolean, live?: boolean}} TimeRange */

const HOUR_MILLIS = 3_600_000;
const REFRESH_MILLIS = 5_000;
const RETRY_MILLIS = 2_000;
const MAX_LISTED_GAPS = 1000;
/** A playlist that starts this long after a key frame's time has nothing from before that frame. */
const KEY_FRAME_MARGIN_MILLIS = 100;

// A URL that is relative to the document would inherit its user name and password, which fetch() refuses.
const feedUrl = location.origin + location.pathname;
const video = document.querySelector("video");
/** @type {(id: string) => HTMLElement} */
const getElement = (id) => document.getElementById(id);

/** @type {?Hls} */
let player = null;
/** @type {?number} The end of the loaded playlist, or null if it grows. */
let playlistEnd = null;
/** @type {TimeRange & {spans: TimeRange[], gaps: TimeRange[], failure?: ?Error}} */
let day = { start: 0, end: 0, spans: [], gaps: [] };
let selectedTime = Date.now();
let playRequestCount = 0;

/** @param {number} time @returns {string} the local time as YYYY-MM-DDTHH:MM:SS */
const formatLocalTime = (time) => new Date(time - new Date(time).getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
/** @param {number} time */
const formatTimeOfDay = (time) => formatLocalTime(time).slice(11);
/** @param {number} time */
const formatDateTime = (time) => formatLocalTime(time).replace("T", " ") + (listInstants(formatLocalTime(time))[1] <= time ? " (second time)" : "");
/** @param {number} millis */
const formatDuration = (millis) =>
  millis < 60_000 ? `${(millis / 1000).toFixed(1)} s` : millis < HOUR_MILLIS ? `${(millis / 60_000).toFixed(1)} min` : `${(millis / HOUR_MILLIS).toFixed(1)} h`;

/** @param {string} localTime @returns {number[]} two times if the end of daylight saving time repeats it, and else one */
function listInstants(localTime) {
  const first = new Date(localTime).getTime();
  const repeatedMillis = (new Date(first + 3 * HOUR_MILLIS).getTimezoneOffset() - new Date(first).getTimezoneOffset()) * 60_000;
  return repeatedMillis > 0 && formatLocalTime(first + repeatedMillis) === formatLocalTime(first) ? [first, first + repeatedMillis] : [first];
}

/** @param {string} localTime @param {number} referenceTime @returns {number} its occurrence with the UTC offset of `referenceTime`, or else its first */
function parseLocalTime(localTime, referenceTime) {
  const instants = listInstants(localTime);
  return instants.find((time) => new Date(time).getTimezoneOffset() === new Date(referenceTime).getTimezoneOffset()) ?? instants[0];
}

/** @param {string} operation @param {?number} from @param {?number} to */
function createUrl(operation, from, to) {
  const bounds = Object.entries({ from, to }).filter(([, time]) => time !== null);
  return `${feedUrl}?${operation}${bounds.map(([name, time]) => `&${name}=${new Date(time).toISOString()}`).join("")}`;
}

/** @param {string} url @param {RequestInit} [options] @returns {Promise<Response>} */
async function fetchResponse(url, options) {
  const response = await fetch(url, options);
  if (!response.ok) {
    throw Object.assign(new Error((await response.text()) || `status ${response.status}`), { status: response.status });
  }
  return response;
}

/** @param {?number} from @param {?number} to @returns {Promise<{spans: TimeRange[], gaps: TimeRange[]}>} */
async function fetchTimeline(from, to) {
  const timeline = await (await fetchResponse(createUrl("timeline", from, to))).json();
  const parseRange = (range) => ({ ...range, start: Date.parse(range.start), end: Date.parse(range.end) });
  return { spans: timeline.spans.map(parseRange), gaps: timeline.gaps.map(parseRange) };
}

/** @param {string} text */
function showMessage(text) {
  getElement("message").textContent = text;
}

/** @param {Error} error */
const formatError = (error) => `Error: ${error.message}`;
/** @param {Error} error */
const showError = (error) => showMessage(formatError(error));
/** @param {Error & {status?: number}} error */
const isTemporary = (error) => !error.status || error.status >= 500;

/**
 * Shows the error of a playback. After one of the network or the cluster, calls `retry` unless another playback starts first.
 * @param {Error & {status?: number}} error @param {() => void} retry
 */
function handleFailure(error, retry) {
  showError(error);
  const requestNumber = playRequestCount;
  if (isTemporary(error)) {
    setTimeout(() => requestNumber === playRequestCount && retry(), RETRY_MILLIS);
  }
}

/** @param {number} time @param {number} dayOffset @returns {number} a local midnight */
function getDayStart(time, dayOffset) {
  const date = new Date(time);
  return new Date(date.getFullYear(), date.getMonth(), date.getDate() + dayOffset).getTime();
}

/** Moves the playhead, and loads the timeline if `time` is on another day. @param {number} time */
function selectTime(time) {
  selectedTime = time;
  if (getDayStart(time, 0) !== day.start) {
    day = { start: getDayStart(time, 0), end: getDayStart(time, 1), spans: [], gaps: [] };
    getElement("day").value = formatLocalTime(time).slice(0, 10);
    getElement("gap-summary").textContent = "Loading";
    getElement("gaps").replaceChildren();
    refreshDay().catch(showError);
  }
  drawTimelines();
}

/** After a failure of the network or the cluster, the next periodic refresh repeats the request, also for a past day. */
async function refreshDay() {
  const requestedDay = day;
  const failure = requestedDay.failure;
  try {
    Object.assign(requestedDay, await fetchTimeline(day.start, day.end), { failure: null });
  } catch (error) {
    requestedDay.failure = isTemporary(error) ? error : null;
    throw error;
  }
  if (requestedDay === day) {
    drawTimelines();
    listGaps();
    if (failure && getElement("message").textContent === formatError(failure)) {
      showMessage("");
    }
  }
}

function drawTimelines() {
  drawTimeline(getElement("day-timeline"), day, 3 * HOUR_MILLIS);
  const hourStart = selectedTime - ((selectedTime - day.start) % HOUR_MILLIS);
  drawTimeline(getElement("hour-timeline"), { start: hourStart, end: hourStart + HOUR_MILLIS }, HOUR_MILLIS / 6);
}

/** @param {HTMLElement} element @param {TimeRange} bounds @param {number} labelIntervalMillis */
function drawTimeline(element, bounds, labelIntervalMillis) {
  const length = bounds.end - bounds.start;
  const createMark = (tagName, start, properties) => {
    const mark = Object.assign(document.createElement(tagName), properties);
    mark.style.left = `${((start - bounds.start) / length) * 100}%`;
    return mark;
  };
  const createBars = (ranges, className) =>
    ranges
      .filter((range) => range.end >= bounds.start && range.start < bounds.end)
      .map((range) => {
        const bar = createMark("div", range.start, { className: className + (range.estimated ? " estimated" : "") });
        bar.style.width = `${((range.end - range.start) / length) * 100}%`;
        return bar;
      });
  const [track, scale] = element.children;
  // Gaps are drawn over spans, so that one which is narrower than a pixel stays visible.
  track.replaceChildren(
    ...createBars(day.spans, "span"),
    ...createBars(day.gaps, "gap"),
    ...createBars([{ start: selectedTime, end: selectedTime }], "playhead"),
  );
  scale.replaceChildren();
  for (let time = bounds.start; time < bounds.end; time += labelIntervalMillis) {
    scale.append(createMark("span", time, { textContent: formatTimeOfDay(time).slice(0, 5) }));
  }
  const getPointerTime = (event) => Math.round(bounds.start + ((event.clientX - track.getBoundingClientRect().left) / track.clientWidth) * length);
  track.onpointermove = (event) => (track.title = formatTimeOfDay(getPointerTime(event)));
  track.onpointerdown = (event) => playFrom(getPointerTime(event)).catch(showError);
}

function listGaps() {
  const totalMillis = day.gaps.reduce((sum, gap) => sum + gap.end - gap.start, 0);
  // A signed link may cover only a part of the day, so the summary states its range.
  const ranges = [...day.spans, ...day.gaps].sort((first, second) => first.start - second.start);
  getElement("gap-summary").textContent =
    day.spans.length === 0
      ? "No footage on this day"
      : `Gaps from ${formatTimeOfDay(ranges[0].start)} to ${formatTimeOfDay(ranges.at(-1).end)}: ` +
        (day.gaps.length === 0 ? "none" : `${day.gaps.length}, ${formatDuration(totalMillis)} in all`);
  getElement("gaps").replaceChildren(
    ...day.gaps.slice(0, MAX_LISTED_GAPS).map((gap) =>
      Object.assign(document.createElement("li"), {
        textContent: `${formatTimeOfDay(gap.start)} to ${formatTimeOfDay(gap.end)} (${formatDuration(gap.end - gap.start)})`,
      }),
    ),
  );
}

function stopPlayback() {
  playRequestCount++;
  player?.destroy();
  player = null;
  getElement("clock").textContent = "";
}

/** Plays the first footage within a day from `time`. @param {number} time */
async function playFrom(time) {
  stopPlayback();
  const requestNumber = playRequestCount;
  selectTime(time);
  history.replaceState(null, "", `?player#${new Date(time).toISOString()}`);
  const timeline = await fetchTimeline(time, time + 24 * HOUR_MILLIS).catch(
    (error) => requestNumber === playRequestCount && handleFailure(error, () => playFrom(time)),
  );
  if (!timeline || requestNumber !== playRequestCount) {
    return;
  }
  const [span] = timeline.spans;
  if (!span) {
    showMessage(`No footage in the 24 hours from ${formatDateTime(time)}.`);
    return;
  }
  const start = Math.max(time, span.start);
  showMessage(start > time ? `No footage at ${formatDateTime(time)}. Playing from ${formatDateTime(start)}.` : span.estimated ? "The times of this recording are estimates." : "");
  loadPlaylist(start, start + HOUR_MILLIS < Date.now() ? start + HOUR_MILLIS : null);
}

async function continuePlayback() {
  const [endedPlayer, time] = [player, playlistEnd];
  try {
    const hasMore = time !== null && (await fetchTimeline(time, time + 24 * HOUR_MILLIS)).spans.length > 0;
    if (endedPlayer && endedPlayer === player) {
      return hasMore ? playFrom(time) : showMessage("End of the footage.");
    }
  } catch (error) {
    return endedPlayer === player && handleFailure(error, continuePlayback);
  }
}

function playLive() {
  stopPlayback();
  selectTime(Date.now());
  history.replaceState(null, "", "?player");
  followLiveState(playRequestCount);
}

/** Until another playback starts, says whether the feed is live, and plays it whenever it is. @param {number} requestNumber */
async function followLiveState(requestNumber) {
  try {
    const { spans, gaps } = await fetchTimeline(Date.now() - HOUR_MILLIS, null);
    if (requestNumber !== playRequestCount) {
      return;
    }
    const lastSpan = spans.at(-1);
    // The file of a silent camera stays open.
    const isLive = lastSpan?.live && !gaps.some((gap) => gap.start >= lastSpan.end);
    showMessage(isLive ? "Live" : `Not live${lastSpan ? ` since ${formatDateTime(lastSpan.end)}` : ""}. Playback starts when footage arrives.`);
    if (lastSpan?.live && !player) {
      loadPlaylist(null, null);
    }
  } catch (error) {
    if (requestNumber === playRequestCount) {
      showError(error);
    }
  }
  setTimeout(() => requestNumber === playRequestCount && followLiveState(requestNumber), RETRY_MILLIS);
}

/**
 * A media source keeps the tracks of its first segment, so playback needs another one where a camera's audio starts or ends.
 * @param {Hls} hls @param {(changeTime: number) => void} action
 */
function handleTrackChange(hls, action) {
  let segmentTime = 0;
  let firstTrackCount = 0;
  hls.on(Hls.Events.FRAG_LOADING, (_, { frag }) => (segmentTime = frag.sn === "initSegment" ? segmentTime : frag.programDateTime));
  hls.on(Hls.Events.FRAG_PARSING_INIT_SEGMENT, (_, { tracks }) => {
    // MP4 has one entry for all of its tracks.
    const trackCount = Object.values(tracks).flatMap((track) => track.codec?.split(",") ?? [""]).length;
    firstTrackCount ||= trackCount;
    if (trackCount !== firstTrackCount) {
      const changeTime = segmentTime;
      // hls.js cannot be destroyed inside one of its events.
      setTimeout(() => hls === player && action(changeTime));
    }
  });
}

/** @param {?number} from null for the live edge @param {?number} to */
function loadPlaylist(from, to) {
  if (!Hls.isSupported()) {
    showMessage("This browser has no Media Source Extensions. Download a clip instead.");
    return;
  }
  playlistEnd = to;
  const url = createUrl("playlist&decoder-reset", from, to);
  // After a stall, live playback runs faster, or skips ahead. A growing playlist from a past time must do neither.
  const liveOptions = from === null ? { maxLiveSyncPlaybackRate: 1.5, liveMaxLatencyDurationCount: 4 } : {};
  const hls = new Hls({ autoStartLoad: false, liveSyncDurationCount: 1.5, backBufferLength: 120, ...liveOptions });
  player = hls;
  hls.once(Hls.Events.MANIFEST_PARSED, (_, { levels }) => {
    // A playlist starts at the key frame before `from`.
    const firstSegment = levels[0].details?.fragments[0];
    hls.startLoad(from === null ? -1 : Math.max(0, from - (firstSegment?.programDateTime ?? from)) / 1000);
    // play() is rejected if another playlist replaces this one first.
    video.play().catch(() => {});
  });
  handleTrackChange(hls, (changeTime) => {
    const time = Math.max(from ?? 0, hls.playingDate?.getTime() ?? 0);
    if (from === null) {
      playLive();
    } else if (time < changeTime - KEY_FRAME_MARGIN_MILLIS) {
      stopPlayback();
      loadPlaylist(time, changeTime);
    } else {
      playFrom(Math.max(time, changeTime) + KEY_FRAME_MARGIN_MILLIS).catch(showError);
    }
  });
  hls.on(Hls.Events.ERROR, (_, event) => {
    if (event.fatal && hls === player) {
      const error = new Error((event.networkDetails?.responseType === "text" && event.networkDetails.responseText) || event.error.message);
      const status = event.networkDetails?.status;
      const time = hls.playingDate?.getTime() ?? from;
      // Ends followLiveState, which would replace the message.
      playRequestCount++;
      if (event.type !== Hls.ErrorTypes.NETWORK_ERROR) {
        showError(error);
      } else if (from === null) {
        // A live playlist without footage has status 404.
        handleFailure(Object.assign(error, { status: status === 404 ? 0 : status }), playLive);
      } else {
        handleFailure(Object.assign(error, { status }), () => playFrom(time));
      }
    }
  });
  hls.loadSource(url);
  hls.attachMedia(video);
}

async function downloadClip() {
  const [from, to] = ["clip-from", "clip-to"].map(getElement).map((input) => parseLocalTime(input.value, Number(input.dataset.markedTime ?? selectedTime)));
  const url = createUrl("clip", from, to);
  // A GET, because the response to a HEAD has no error text. Only its headers are read.
  const controller = new AbortController();
  const { headers } = await fetchResponse(url, { signal: controller.signal });
  controller.abort();
  const [start, end] = ["Start", "End"].map((name) => formatDateTime(Date.parse(headers.get(`LeaseFS-Clip-${name}`))));
  const gaps = (headers.get("LeaseFS-Clip-Gaps") ?? "").split(",").filter(Boolean);
  const formatGap = (gap) => gap.split("/").map((time) => formatTimeOfDay(Date.parse(time.trim()))).join(" to ");
  const gapCount = Number(headers.get("LeaseFS-Clip-Gap-Count"));
  const gapText = gapCount === 0 ? "No gap." : `Gaps (${gapCount}): ${gaps.map(formatGap).join(", ")}${gapCount > gaps.length ? ", ..." : "."}`;
  getElement("clip-result").textContent = `${start} to ${end}. ${gapText}`;
  Object.assign(document.createElement("a"), { href: url, download: "" }).click();
}

/** @param {string} id @param {() => void} action */
function handleSubmit(id, action) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    action();
  };
}

/** @param {number} dayStart */
function showDay(dayStart) {
  stopPlayback();
  showMessage("");
  selectTime(dayStart);
}

/** @param {string} id the input that gets the playback time */
function markTime(id) {
  getElement(id).value = formatLocalTime(selectedTime);
  getElement(id).dataset.markedTime = selectedTime;
}

/** Plays from the time in the URL's fragment, or else from the start of a link's range, or else live, or else the latest footage. */
async function startPage() {
  const time = Date.parse(decodeURIComponent(location.hash.slice(1)));
  if (!Number.isNaN(time)) {
    return playFrom(time);
  }
  const requestNumber = playRequestCount;
  const hasRange = "hasRange" in document.documentElement.dataset;
  let isLive, spans;
  try {
    isLive = !hasRange && (await fetchTimeline(Date.now() - HOUR_MILLIS, null)).spans.at(-1)?.live;
    spans = isLive ? [] : (await fetchTimeline(null, null)).spans;
  } catch (error) {
    return requestNumber === playRequestCount && handleFailure(error, startPage);
  }
  const lastSpan = spans.at(-1);
  if (requestNumber !== playRequestCount) {
    return;
  }
  if (isLive) {
    playLive();
  } else if (lastSpan) {
    await playFrom(hasRange ? spans[0].start : Math.max(lastSpan.start, lastSpan.end - HOUR_MILLIS));
  } else {
    selectTime(Date.now());
    showMessage("No footage.");
  }
}

video.ontimeupdate = video.onloadeddata = () => {
  const time = player?.playingDate?.getTime();
  if (time) {
    getElement("clock").textContent = formatDateTime(time);
    if (Math.floor(time / 1000) !== Math.floor(selectedTime / 1000)) {
      selectTime(time);
    }
  }
};
video.onended = () => continuePlayback().catch(showError);
handleSubmit("seek", () => playFrom(parseLocalTime(`${getElement("day").value}T${getElement("time").value}`, selectedTime)).catch(showError));
handleSubmit("clip", () => downloadClip().catch((error) => (getElement("clip-result").textContent = `Error: ${error.message}`)));
getElement("live").onclick = playLive;
getElement("previous-day").onclick = () => showDay(getDayStart(day.start, -1));
getElement("next-day").onclick = () => showDay(day.end);
getElement("day").onchange = ({ target }) => target.value && showDay(new Date(`${target.value}T00:00`).getTime());
getElement("mark-from").onclick = () => markTime("clip-from");
getElement("mark-to").onclick = () => markTime("clip-to");
getElement("zone").textContent = Intl.DateTimeFormat().resolvedOptions().timeZone;
document.title = document.querySelector("h1").textContent = decodeURIComponent(location.pathname.replace(/^.*?\/(files|links\/[^/]+)(?=\/|$)/, "")) || "/";
window.onhashchange = () => startPage().catch(showError);
setInterval(() => (day.failure || day.end > Date.now() - HOUR_MILLIS) && !document.hidden && refreshDay().catch(showError), REFRESH_MILLIS);
startPage().catch(showError);
