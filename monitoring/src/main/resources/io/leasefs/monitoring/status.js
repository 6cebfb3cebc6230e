// @ts-check
import {createElement, formatAge, formatBytes, formatCount, getElement, updateChildren} from './format.js';
import {Table} from './table.js';

/**
 * The JSON form of the messages in monitoring.proto and status.proto, in which 64-bit integers are strings.
 * @typedef {{kind: string, cause: string, remedy: string}} Alert
 * @typedef {{path: string, state: string, length: string, flushAgeMillis?: string, isLowerBound: boolean}} Recording
 * @typedef {{name: string, state: string, decommission: string, failureDomain: string, endpoint?: {address: string},
 *   capacityBytes: string, availableBytes: string, replicaCount: string, failedDisks: string[]}} ChunkServer
 * @typedef {{isViewComplete: boolean, servers: ChunkServer[], missingChunkCount: string,
 *   underReplicatedChunkCount: string, singleReplicaChunkCount: string, recoveringFileCount: string,
 *   stuckRecoveryCount: string}} Storage
 * @typedef {{server: {isLeader: boolean, term: string, appliedIndex: string, reportedServerCount: number,
 *   alerts: Alert[]}, alerts: Alert[], storage?: Storage, trash?: {fileCount: string, byteCount: string,
 *   evictedEntryCount: string}}} Status
 * @typedef {{address: string, status?: Status, failure?: {message: string}, recordings: Recording[]}} Member
 * @typedef {{clusterId: string, members: Member[]}} Overview
 * @typedef {import('./table.js').Cell} Cell
 * @typedef {import('./table.js').Tone} Tone
 */

const REFRESH_INTERVAL_MILLIS = 3000;
const REQUEST_TIMEOUT_MILLIS = 15000;
const CRITICAL_ALERT_KINDS = ['chunks_missing', 'cluster_full', 'metadata_loss', 'recovery_data_missing'];

/** @type {Record<string, Tone>} */
const STATE_TONES = {LIVE: 'good', FLUSHING: 'good', OPENED: 'unknown', DEAD: 'critical'};

/** @type {(textTitles: string[], numberTitles: string[]) => import('./table.js').Column[]} */
const createColumns = (textTitles, numberTitles) =>
  [...textTitles.map(title => ({title})), ...numberTitles.map(title => ({title, isNumber: true}))];

const recordingTable = new Table('#recordings', createColumns(['Path', 'State'], ['Length', 'Last flush']));
const chunkServerTable = new Table('#chunk-servers',
  createColumns(['Name', 'State', 'Address', 'Failure domain'], ['Failed disks', 'Replicas', 'Available', 'Capacity']));
const memberTable = new Table('#metadata-servers',
  createColumns(['Address', 'State'], ['Term', 'Applied index', 'Full reports']));

/** @type {(count: number | string | undefined) => Cell} */
const createCountCell = count => ({text: count === undefined ? '–' : formatCount(count), value: Number(count ?? -1)});

/** @type {(byteCount: string, prefix?: string) => Cell} */
const createBytesCell = (byteCount, prefix = '') => ({text: prefix + formatBytes(+byteCount), value: +byteCount});

/** @type {(state: string) => Cell} */
const createStateCell = state => ({text: state.toLowerCase(), tone: STATE_TONES[state] ?? 'warning'});

/** @type {(recording: Recording) => Cell[]} */
const describeRecording = ({path, state, length, flushAgeMillis, isLowerBound}) => {
  const prefix = isLowerBound ? '≥ ' : '';
  const age = flushAgeMillis === undefined
    ? {text: 'none', value: -1}
    : {text: `${prefix}${formatAge(+flushAgeMillis)} ago`, value: +flushAgeMillis};
  return [{text: path}, createStateCell(state), createBytesCell(length, prefix), age];
};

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
  status ? {text: isLeader ? 'leader' : 'follower', tone: 'good'} : {text: 'unreachable', tone: 'warning'},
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
  showCard('capacity', `${formatBytes(availableBytes)} free`, `of ${formatBytes(capacityBytes)}`,
    meter.value > meter.low ? 'warning' : '');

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

/** @type {(member: Member) => Alert[]} */
const listMemberAlerts = ({address, status, failure}) =>
  (status?.server.alerts ?? [{kind: 'metadata_server_unreachable', cause: failure?.message, remedy: ''}])
    .map(alert => ({...alert, cause: `${address}: ${alert.cause}`}));

/** @param {Alert[]} alerts */
function showAlerts(alerts) {
  /** @type {(alert: Alert) => boolean} */
  const isCritical = alert => CRITICAL_ALERT_KINDS.includes(alert.kind);
  alerts.sort((left, right) => +isCritical(right) - +isCritical(left));
  updateChildren(getElement('#alerts'), alerts.map(alert => {
    const element = createElement('div', '', `alert ${isCritical(alert) ? 'critical' : 'warning'}`);
    element.append(createElement('strong', alert.kind), createElement('p', alert.cause), createElement('p', alert.remedy));
    return element;
  }));
}

/** @type {(text: string, tone: Tone) => void} */
const showCondition = (text, tone) => {
  Object.assign(getElement('#condition'), {textContent: text, className: `badge ${tone}`});
  document.title = `${text} · LeaseFS`;
};

/** @param {Overview} overview */
function showOverview({clusterId, members}) {
  // Of two servers that claim to lead, the one with the lower term is deposed.
  const leader = members.filter(member => member.status?.server.isLeader)
    .sort((left, right) => Number(left.status?.server.term) - Number(right.status?.server.term)).at(-1);
  const {server, storage, trash, alerts = []} = leader?.status ?? {};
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
  showAlerts([...alerts, ...members.flatMap(listMemberAlerts)]);

  const recordingRows = leader?.recordings.map(describeRecording) ?? [];
  const serverRows = storage?.servers.map(describeChunkServer) ?? [];
  getElement('#recordings').hidden = getElement('#chunk-servers').hidden = !leader;
  recordingTable.setRows(recordingRows);
  chunkServerTable.setRows(serverRows);
  memberTable.setRows(members.map(member => describeMember(member, member === leader)));

  if (document.querySelector('.cards .critical, #alerts .critical')) {
    showCondition('Critical', 'critical');
  } else if (document.querySelector('.cards .warning, #alerts .warning')
    || [recordingRows, serverRows].flat(2).some(cell => cell.tone === 'warning' || cell.tone === 'critical')) {
    showCondition('Warning', 'warning');
  } else {
    showCondition('Healthy', 'good');
  }
}

async function refreshPage() {
  let errorMessage = '';
  try {
    // fetch refuses a relative URL if the page's own URL contains credentials.
    const url = new URL('status.json', location.origin + location.pathname);
    const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
    if (!response.ok) {
      throw new Error(`status ${response.status}: ${(await response.text()).trim()}`);
    }
    showOverview(await response.json());
    getElement('#update-time').textContent = `Updated ${new Date().toLocaleTimeString()}`;
  } catch (error) {
    errorMessage = `The data below is outdated (${error}). Every other metadata server serves this page too.`;
    showCondition('Disconnected', 'critical');
  }
  Object.assign(getElement('#error'), {textContent: errorMessage, hidden: !errorMessage});
  getElement('main').classList.toggle('stale', errorMessage !== '');
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
