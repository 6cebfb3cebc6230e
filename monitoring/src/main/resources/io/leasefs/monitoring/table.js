// @ts-check
import {createElement, formatCount, getElement, updateChildren} from './format.js';

const PAGE_ROW_COUNT = 10;
const COLLATOR = new Intl.Collator('en', {numeric: true});

/**
 * @typedef {'good' | 'warning' | 'critical' | 'unknown' | ''} Tone
 * @typedef {{text: string, value?: number, tone?: Tone, meaning?: string, isLong?: boolean}} Cell A cell with a value is
 *   sorted by it. A long one wraps.
 * @typedef {{title: string, isNumber?: boolean}} Column
 */

/** @type {(row: Cell[]) => number} */
const getSeverity = row => Math.max(...row.map(cell => ['warning', 'critical'].indexOf(cell.tone ?? '')));

/** A table with a filter, sorting and pages. Until a column is chosen, the rows with problems come first. */
export class Table {
  /** @type {Cell[][]} */
  #rows = [];
  #section;
  #pageIndex = 0;
  #sortIndex = -1;
  #sortSign = 1;

  /**
   * @param {string} selector
   * @param {Column[]} columns
   */
  constructor(selector, columns) {
    this.#section = getElement(selector);
    this.#section.append(/** @type {HTMLTemplateElement} */ (getElement('#table-template')).content.cloneNode(true));
    columns.forEach((column, index) => {
      const header = this.#getPart('thead tr').appendChild(createElement('th', '', column.isNumber ? 'number' : ''));
      header.appendChild(createElement('button', column.title)).onclick = () => {
        const initialSign = column.isNumber ? -1 : 1;
        this.#sortSign = this.#sortIndex === index ? -this.#sortSign : initialSign;
        this.#sortIndex = index;
        this.#section.querySelector('[aria-sort]')?.removeAttribute('aria-sort');
        header.ariaSort = this.#sortSign > 0 ? 'ascending' : 'descending';
        this.#sortRows();
        this.#showPage(0);
      };
    });
    this.#getPart('input').oninput = () => this.#showPage(0);
    this.#getPart('.previous').onclick = () => this.#showPage(this.#pageIndex - 1);
    this.#getPart('.next').onclick = () => this.#showPage(this.#pageIndex + 1);
  }

  /** @param {Cell[][]} rows Each starts with a name and a state. The summary counts the states, and the legend explains them. */
  setRows(rows) {
    this.#rows = rows;
    this.#getPart('.summary').textContent = [...Map.groupBy(rows, row => row[1].text)]
      .sort(([, left], [, right]) => right.length - left.length)
      .map(([state, group]) => `${formatCount(group.length)} ${state}`)
      .join(' · ');
    const states = new Map(rows.map(row => [row[1].text, row[1]]));
    updateChildren(this.#getPart('.legend'), [...states.values()].filter(cell => cell.meaning)
      .sort((left, right) => COLLATOR.compare(left.text, right.text))
      .flatMap(cell => [createElement('dt', cell.text, cell.tone), createElement('dd', cell.meaning)]));
    this.#sortRows();
    this.#showPage(this.#pageIndex);
  }

  #sortRows() {
    const index = Math.max(this.#sortIndex, 0);
    this.#rows = this.#rows
      .map(row => ({row, value: this.#sortIndex < 0 ? -getSeverity(row) : row[index].value ?? 0}))
      .sort((left, right) =>
        this.#sortSign * (left.value - right.value || COLLATOR.compare(left.row[index].text, right.row[index].text)))
      .map(({row}) => row);
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    const filter = /** @type {HTMLInputElement} */ (this.#getPart('input')).value.toLowerCase();
    const rows = this.#rows.filter(row => row.some(cell => cell.text.toLowerCase().includes(filter)));
    const lastPageIndex = Math.max(0, Math.ceil(rows.length / PAGE_ROW_COUNT) - 1);
    this.#pageIndex = Math.min(pageIndex, lastPageIndex);
    const startIndex = this.#pageIndex * PAGE_ROW_COUNT;
    const page = rows.slice(startIndex, startIndex + PAGE_ROW_COUNT);
    updateChildren(this.#getPart('tbody'), page.map(row => {
      const element = createElement('tr');
      const [name, ...cells] = row;
      element.appendChild(createElement('td')).append(createElement('div', name.text));
      for (const cell of cells) {
        const className = `${cell.tone ?? ''} ${cell.value === undefined ? '' : 'number'}`;
        const content = cell.isLong && cell.text ? [createElement('div', cell.text, 'long')] : [];
        element.appendChild(createElement('td', content.length ? '' : cell.text, className)).append(...content);
      }
      return element;
    }));
    this.#getPart('nav').hidden = lastPageIndex === 0 && rows.length > 0;
    this.#getPart('nav span').textContent = rows.length
      ? `${formatCount(startIndex + 1)}–${formatCount(startIndex + page.length)} of ${formatCount(rows.length)}`
      : 'No rows';
    this.#getPart('.previous').toggleAttribute('disabled', this.#pageIndex === 0);
    this.#getPart('.next').toggleAttribute('disabled', this.#pageIndex === lastPageIndex);
  }

  /** @param {string} selector */
  #getPart(selector) {
    return getElement(selector, this.#section);
  }
}
