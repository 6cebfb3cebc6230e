// @ts-check
import {createElement, formatAge, formatBytes, formatCount, formatRate, getElement, updateChildren} from './format.js';
import {Table} from './table.js';

/**
 * The JSON form of the messages in monitoring.proto and status.proto, in which 64-bit integers are strings.
 * @typedef {{kind: string, cause: string, remedy: string}} Alert
 * @typedef {{path: string, state: string, length: string, flushAgeMillis?: string, isLowerBound: boolean,
 *   bytesPerSecond?: string, endAgeMillis?: string}} Recording
 * @typedef {{name: string, state: string, decommission: string, failureDomain: string, endpoint?: {address: string},
 *   capacityBytes: string, availableBytes: string, replicaCount: string, failedDisks: string[]}} ChunkServer
 * @typedef {{isViewComplete: boolean, servers: ChunkServer[], missingChunkCount: string,
 *   underReplicatedChunkCount: string, singleReplicaChunkCount: string, recoveringFileCount: string,
 *   stuckRecoveryCount: string}} Storage
 * @typedef {{serverName: string, bytesPerSecond: string, backlogBytes: string, flushWaitMillis: string, lastError: string,
 *   lastErrorMillis: string}} Receiver
 * @typedef {{definition: {directory: string}, state: string, receivers: Receiver[]}} Feed
 * @typedef {{name: string, failureDomain: string, isLive: boolean, isStopping: boolean, feedCount: number, maxFeedCount: number,
 *   bytesPerSecond: string, backlogBytes: string}} IngestServer
 * @typedef {{server: {isLeader: boolean, term: string, appliedIndex: string, reportedServerCount: number,
 *   monitoringUrl: string}, storage?: Storage, ingest?: {servers: IngestServer[]}, trash?: {fileCount: string, byteCount: string,
 *   evictedEntryCount: string}, quotas?: Quota[]}} Status
 * @typedef {{path: string, quota: {maxBytes?: string, maxFiles?: string}, usage: {byteCount: string, fileCount: string},
 *   pendingBytes: string}} Quota
 * @typedef {{address: string, status?: Status, failure?: {message: string}, recordings: Recording[], feeds: Feed[]}} Member
 * @typedef {{alert: Alert, isCritical: boolean, serverAddress: string}} Finding
 * @typedef {{name: string, silentMillis: string}} Gateway
 * @typedef {{clusterId: string, members: Member[], findings: Finding[], gateways: Gateway[], pageTicket: string}} Overview
 * @typedef {import('./table.js').Cell} Cell
 * @typedef {import('./table.js').Tone} Tone
 */

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 8000;
const OVERDUE_MILLIS = 1500;
const MAX_GATEWAY_SILENCE_MILLIS = 10000;

/** @type {Record<string, [Tone, string]>} The tone of each state, and its meaning unless all is well. */
const STATES = {
  FLUSHING: ['good', ''],
  OPENED: ['unknown', 'Not flushed yet, like a file that is opened ahead of a roll-over.'],
  STALLED: ['warning', 'Open, and not flushed for more than 10 s.'],
  RECOVERING: ['unknown', 'Its lease has ended, and the cluster is closing it.'],
  NEVER_STARTED: ['warning', 'Its recorder has sent no data for more than 10 s.'],
  ENDED_ABNORMALLY: ['warning', 'Its writer or source failed, and no file continues the feed.'],
  NO_SUCCESSOR: ['warning', 'The last file of a feed that rolls over. No other has been opened.'],
  SOURCE_ENDED: ['warning', 'Its live input has ended, and no file continues the feed.'],
  ENDED: ['unknown', 'Its writer has finished or was stopped.'],
  STARTING: ['unknown', 'Waits for the first key frame of the camera.'],
  RECORDING: ['good', ''],
  CAMERA_UNREACHABLE: ['warning', 'The connection to the camera fails.'],
  PASSWORD_REFUSED: ['warning', 'The camera refuses the user or the password.'],
  CAMERA_SILENT: ['warning', 'The camera is connected, and sends no frame.'],
  BAD_STREAM: ['warning', 'The camera sends data that does not play.'],
  RECORDER_STALLED: ['warning', 'The spool disk of the ingest server hangs or fails.'],
  RECORDER_FAILED: ['warning', 'The cluster refuses the recording, or ffmpeg does not start.'],
  CLUSTER_SLOW: ['warning', 'Its input has waited in the spool for more than 5 s.'],
  SPOOL_FULL: ['warning', 'The spool is full, so frames are being lost.'],
  PAUSED: ['unknown', 'Not recorded until `leasefs feed resume`.'],
  UNASSIGNED: ['warning', 'No ingest server has room for it.'],
  SERVER_SILENT: ['warning', 'Its ingest server sends no heartbeat, and no other has room for it.'],
  STOPPING: ['unknown', 'Hands over its feeds, or has stopped.'],
  OFFLINE: ['warning', 'Sends no heartbeat.'],
  LIVE: ['good', ''],
  REPORTING: ['unknown', 'Connected, and still listing its replicas to the leader.'],
  SILENT: ['warning', 'Does not report. Its replicas are not replaced yet.'],
  DEAD: ['warning', 'Declared dead. Its replicas are replaced.'],
  DRAINING: ['unknown', 'Decommissioned. Its replicas are being moved.'],
  DRAINED: ['unknown', 'Decommissioned and empty. It can be removed.'],
  DOWN: ['warning', 'Has sent no heartbeat for more than 10 s.'],
  LEADER: ['good', ''],
  FOLLOWER: ['good', ''],
  UNREACHABLE: ['warning', 'Does not answer the server that provides this data.'],
};

/** @type {Map<string, string>} Where each metadata server that has ever answered provides the data. */
const dataUrlsByAddress = new Map();

// fetch refuses a relative URL if the page's own URL contains credentials.
const OWN_DATA_URL = new URL('status.json', location.origin + location.pathname).href;
let lastDataUrl = OWN_DATA_URL;

/** @type {(textTitles: string[], numberTitles: string[]) => import('./table.js').Column[]} */
const createColumns = (textTitles, numberTitles) =>
  [...textTitles.map(title => ({title})), ...numberTitles.map(title => ({title, isNumber: true}))];

const recordingTable = new Table('#recordings', createColumns(['Path', 'State'], ['Rate', 'Length', 'Last activity']));
const chunkServerTable = new Table('#chunk-servers',
  createColumns(['Name', 'State', 'Address', 'Failure domain'], ['Failed disks', 'Replicas', 'Available', 'Capacity']));
const feedTable = new Table('#feeds',
  createColumns(['Directory', 'State', 'Servers', 'Last error'], ['Rate', 'Backlog', 'Flush wait']));
const ingestServerTable = new Table('#ingest-servers',
  createColumns(['Name', 'State', 'Failure domain'], ['Feeds', 'Limit', 'Rate', 'Backlog']));
const quotaTable = new Table('#quotas', createColumns(['Directory'], ['Used', 'Uploading', 'Limit', 'Files', 'File limit']));
const gatewayTable = new Table('#gateways', createColumns(['Name', 'State'], ['Last heartbeat']));
const memberTable = new Table('#metadata-servers',
  createColumns(['Address', 'State'], ['Term', 'Applied index', 'Full reports']));

/** @type {(count: number | string | undefined) => Cell} */
const createCountCell = count => ({text: count === undefined ? '–' : formatCount(count), value: Number(count ?? -1)});

/** @type {(byteCount: string, prefix?: string) => Cell} */
const createBytesCell = (byteCount, prefix = '') => ({text: prefix + formatBytes(+byteCount), value: +byteCount});

/** @type {(millis: string, prefix?: string) => Cell} */
const createAgeCell = (millis, prefix = '') => ({text: `${prefix}${formatAge(+millis)} ago`, value: +millis});

/** @type {(state: string) => Cell} */
const createStateCell = state => {
  const [tone, meaning] = STATES[state] ?? ['warning', ''];
  return {text: state.toLowerCase().replaceAll('_', ' '), tone, meaning};
};

/** @type {(recording: Recording) => Cell[]} */
const describeRecording = ({path, state, length, flushAgeMillis, isLowerBound, bytesPerSecond, endAgeMillis}) => {
  const prefix = isLowerBound ? '≥ ' : '';
  const ageMillis = flushAgeMillis ?? endAgeMillis;
  const age = ageMillis === undefined ? {text: 'none', value: -1} : createAgeCell(ageMillis, prefix);
  const rate = {text: bytesPerSecond === undefined ? '–' : formatRate(+bytesPerSecond), value: Number(bytesPerSecond ?? -1)};
  return [{text: path}, createStateCell(state), rate, createBytesCell(length, prefix), age];
};

/** @type {(feed: Feed) => Cell[]} */
const describeFeed = ({definition, state, receivers}) => {
  const {bytesPerSecond = '0', backlogBytes = '0', flushWaitMillis = '0', lastError = '', lastErrorMillis = '0'} = receivers[0] ?? {};
  return [
    {text: definition.directory},
    createStateCell(state),
    {text: receivers.map(receiver => receiver.serverName).join(', ')},
    {text: lastError && `${formatAge(Math.max(0, Date.now() - +lastErrorMillis))} ago: ${lastError}`, isLong: true},
    {text: formatRate(+bytesPerSecond), value: +bytesPerSecond},
    createBytesCell(backlogBytes),
    {text: `${formatCount(flushWaitMillis)} ms`, value: +flushWaitMillis},
  ];
};

/** @type {(server: IngestServer) => Cell[]} */
const describeIngestServer = server => [
  {text: server.name},
  createStateCell(server.isStopping ? 'STOPPING' : server.isLive ? 'LIVE' : 'OFFLINE'),
  {text: server.failureDomain},
  createCountCell(server.feedCount),
  createCountCell(server.maxFeedCount),
  {text: formatRate(+server.bytesPerSecond), value: +server.bytesPerSecond},
  createBytesCell(server.backlogBytes),
];

/** @type {(gateway: Gateway) => Cell[]} */
const describeGateway = ({name, silentMillis}) =>
  [{text: name}, createStateCell(+silentMillis > MAX_GATEWAY_SILENCE_MILLIS ? 'DOWN' : 'LIVE'), createAgeCell(silentMillis)];

/** @type {(status: Quota) => Cell[]} */
const describeQuota = ({path, quota, usage, pendingBytes}) => [
  {text: path},
  createBytesCell(usage.byteCount),
  createBytesCell(pendingBytes),
  quota.maxBytes === undefined ? createCountCell(undefined) : createBytesCell(quota.maxBytes),
  createCountCell(usage.fileCount),
  createCountCell(quota.maxFiles),
];

/** @type {(server: ChunkServer) => Cell[]} */
const describeChunkServer = server => [
  {text: server.name},
  createStateCell(server.state === 'LIVE' && server.decommission !== 'IN_SERVICE' ? server.decommission : server.state),
  {text: server.endpoint?.address ?? ''},
  {text: server.failureDomain},
  {...createCountCell(server.failedDisks.length), tone: server.failedDisks.length ? 'warning' : ''},
  createCountCell(server.replicaCount),
  createBytesCell(server.availableBytes),
  createBytesCell(server.capacityBytes),
];

/** @type {(member: Member, isLeader: boolean) => Cell[]} */
const describeMember = ({address, status}, isLeader) => [
  {text: address},
  createStateCell(status ? (isLeader ? 'LEADER' : 'FOLLOWER') : 'UNREACHABLE'),
  createCountCell(status?.server.term),
  createCountCell(status?.server.appliedIndex),
  createCountCell(status?.server.reportedServerCount),
];

/** @type {(id: string, value: string, detail: string, tone?: Tone) => void} */
const showCard = (id, value, detail, tone = '') => {
  getElement(`#${id}`).className = tone;
  getElement(`#${id} strong`).textContent = value;
  getElement(`#${id} p`).textContent = detail;
};

/** @param {Storage} storage */
function showStorage(storage) {
  const liveServers = storage.servers.filter(server => server.state === 'LIVE');
  const expectedCount = storage.servers.filter(server => server.state !== 'DEAD').length;
  showCard('view', storage.isViewComplete ? 'Complete' : 'Incomplete',
    `${formatCount(liveServers.length)} of ${formatCount(expectedCount)} servers report`,
    storage.isViewComplete ? '' : 'warning');

  const capacityBytes = liveServers.reduce((sum, server) => sum + +server.capacityBytes, 0);
  const availableBytes = liveServers.reduce((sum, server) => sum + +server.availableBytes, 0);
  const meter = /** @type {HTMLMeterElement} */ (getElement('meter'));
  meter.value = 1 - availableBytes / Math.max(capacityBytes, 1);
  showCard('capacity', `${formatBytes(availableBytes)} free`, `of ${formatBytes(capacityBytes)}`);

  showChunks(storage, expectedCount - liveServers.length);
  showCard('recoveries', formatCount(storage.stuckRecoveryCount),
    `of ${formatCount(storage.recoveringFileCount)} in progress`, +storage.stuckRecoveryCount ? 'critical' : '');
}

/**
 * @param {Storage} storage
 * @param {number} absentServerCount servers whose replicas the leader counts although they do not report
 */
function showChunks(storage, absentServerCount) {
  if (!storage.isViewComplete) {
    showCard('chunks', 'Unknown', 'until the view is complete', 'unknown');
    return;
  }
  const count = +storage.missingChunkCount + +storage.underReplicatedChunkCount;
  const isCritical = +storage.missingChunkCount + +storage.singleReplicaChunkCount > 0;
  const lesserTone = count || absentServerCount ? 'warning' : '';
  showCard('chunks', formatCount(count) + (absentServerCount ? ' known' : ''),
    `${formatCount(storage.missingChunkCount)} missing, ${formatCount(storage.singleReplicaChunkCount)} with one replica`
      + (absentServerCount ? '; silent servers not counted' : ''),
    isCritical ? 'critical' : lesserTone);
}

/** @param {Finding[]} findings */
function showFindings(findings) {
  updateChildren(getElement('#alerts'), findings.map(({alert, isCritical, serverAddress}) => {
    const element = createElement('div', '', `alert ${isCritical ? 'critical' : 'warning'}`);
    element.append(
      createElement('strong', `${isCritical ? 'Critical' : 'Warning'}: ${alert.kind}`),
      createElement('span', serverAddress && ` from ${serverAddress}`, 'summary'),
      createElement('p', alert.cause),
      createElement('p', alert.remedy));
    return element;
  }));
  // Only a finding sets the condition, so it always has a cause and a remedy on the page.
  const kinds = [...new Set(findings.map(finding => finding.alert.kind))].join(', ');
  if (findings.some(finding => finding.isCritical)) {
    showCondition('Critical', 'critical', kinds);
  } else if (findings.length) {
    showCondition('Warning', 'warning', kinds);
  } else {
    showCondition('Healthy', 'good', 'no alert');
  }
}

/** @type {(text: string, tone: Tone, reason: string) => void} */
const showCondition = (text, tone, reason) => {
  Object.assign(getElement('#condition'), {textContent: text, className: `badge ${tone}`});
  getElement('#condition-reason').textContent = reason;
  document.title = `${text} · LeaseFS`;
};

/** @type {(members: Member[]) => Member | undefined} Of two that claim to lead, the one with the lower term is deposed. */
const findLeader = members => members.filter(member => member.status?.server.isLeader)
  .sort((left, right) => Number(left.status?.server.term) - Number(right.status?.server.term)).at(-1);

/** @param {Overview} overview */
function showOverview({clusterId, members, findings, gateways}) {
  const leader = findLeader(members);
  const {server, storage, trash, ingest, quotas} = leader?.status ?? {};
  getElement('#cluster-id').textContent = clusterId;
  getElement('meter').hidden = !storage;
  if (leader && server && storage && trash) {
    showCard('leader', leader.address, `term ${server.term}`);
    showStorage(storage);
    showCard('trash', formatBytes(+trash.byteCount), `restorable files: ${formatCount(trash.fileCount)}`
      + (+trash.evictedEntryCount ? `, purged early: ${formatCount(trash.evictedEntryCount)}` : ''));
  } else {
    document.querySelectorAll('.cards section').forEach(card => showCard(card.id, 'Unknown', '', 'unknown'));
    showCard('leader', 'None', 'no server that answers leads', 'critical');
  }
  showFindings(findings);

  getElement('#recordings').hidden = getElement('#chunk-servers').hidden = !leader;
  getElement('#gateways').hidden = !gateways.length;
  getElement('#quotas').hidden = !quotas?.length;
  getElement('#feeds').hidden = !leader?.feeds?.length;
  getElement('#ingest-servers').hidden = !ingest?.servers.length;
  feedTable.setRows(leader?.feeds?.map(describeFeed) ?? []);
  ingestServerTable.setRows(ingest?.servers.map(describeIngestServer) ?? []);
  recordingTable.setRows(leader?.recordings.map(describeRecording) ?? []);
  chunkServerTable.setRows(storage?.servers.map(describeChunkServer) ?? []);
  quotaTable.setRows(quotas?.map(describeQuota) ?? []);
  gatewayTable.setRows(gateways.map(describeGateway));
  memberTable.setRows(members.map(member => describeMember(member, member === leader)));
}

/** @type {(url: string) => Promise<Overview>} */
async function fetchOverview(url) {
  const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
  if (!response.ok) {
    throw new Error(`status ${response.status}: ${(await response.text()).trim()}`);
  }
  /** @type {Overview} */
  const overview = await response.json();
  for (const {address, status} of overview.members) {
    if (status?.server.monitoringUrl) {
      dataUrlsByAddress.set(address, `${status.server.monitoringUrl}/status.json/${overview.pageTicket}`);
    }
  }
  return overview;
}

/**
 * Asks the server that answered last. If that fails or sees no leader, as in a minority of a partition, asks all others.
 * @returns {Promise<Overview>}
 */
async function fetchBestOverview() {
  /** @type {(urls: string[]) => Promise<{url: string, overview: Overview}[]>} */
  const fetchAll = async urls => (await Promise.allSettled(urls.map(async url => {
    try {
      return {url, overview: await fetchOverview(url)};
    } catch (error) {
      firstError ??= error;
      throw error;
    }
  }))).flatMap(result => result.status === 'fulfilled' ? [result.value] : []);

  /** @type {unknown} */
  let firstError;
  const answers = await fetchAll([lastDataUrl]);
  if (!answers.some(({overview}) => findLeader(overview.members))) {
    answers.push(...await fetchAll([OWN_DATA_URL, ...dataUrlsByAddress.values()].filter(url => url !== lastDataUrl)));
  }
  const answer = answers.find(({overview}) => findLeader(overview.members)) ?? answers[0];
  if (!answer) {
    throw firstError;
  }
  lastDataUrl = answer.url;
  return answer.overview;
}

async function refreshPage() {
  let errorMessage = '';
  // A frozen server is known only after a timeout, and the last answer says nothing about the time until then.
  const overdueTimer = setTimeout(() => {
    if (getElement('#condition').classList.contains('good')) {
      showCondition('Waiting', 'warning', 'a metadata server has not answered yet');
    }
  }, OVERDUE_MILLIS);
  try {
    const overview = await fetchBestOverview();
    showOverview(overview);
    getElement('#update-time').textContent = `Updated ${new Date().toLocaleTimeString()} from ${overview.members[0].address}`;
  } catch (error) {
    errorMessage = `No metadata server answers this browser (${error}), so the data below is outdated. `
      + 'Start the metadata servers, or check the network. `leasefs admin status` shows whether they answer a client.';
    showCondition('Disconnected', 'critical', 'no metadata server answers');
  }
  clearTimeout(overdueTimer);
  Object.assign(getElement('#error'), {textContent: errorMessage, hidden: !errorMessage});
  getElement('main').classList.toggle('stale', errorMessage !== '');
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
