// Whether the requests that keep the page up to date are being answered. The feed alone does not make the page
// current, since new ties, marks and summaries are fetched apart from it. No DOM.

import { nowS } from "./api.js";

const PATIENCE_MS = 5000;

export class Upkeep {
  /** By name, each task's last success, its failure since then, and the deadlines of its runs under way. */
  #tasks = new Map();

  /** Wait for one run of a task, and return or throw what it does. */
  async watch(name, promise, patienceMs = PATIENCE_MS) {
    if (!this.#tasks.has(name)) this.#tasks.set(name, { doneS: nowS(), failure: null, runs: new Set() });
    const [task, run] = [this.#tasks.get(name), { startS: nowS(), dueMs: performance.now() + patienceMs }];
    task.runs.add(run);
    try {
      const result = await promise;
      [task.doneS, task.failure] = [run.startS, null];
      // An earlier run that still hangs has been overtaken.
      for (const other of task.runs) if (other.dueMs < run.dueMs) task.runs.delete(other);
      return result;
    } catch (error) {
      if (task.runs.has(run)) task.failure = error.message;
      throw error;
    } finally {
      task.runs.delete(run);
    }
  }

  /** The task that has failed or is overdue for the longest, as its `name`, `doneS` and any `failure`, if one is. */
  get trouble() {
    const isBehind = ({ failure, runs }) => failure !== null || [...runs].some(({ dueMs }) => dueMs < performance.now());
    const tasks = [...this.#tasks].map(([name, task]) => ({ name, ...task }));
    return tasks.filter(isBehind).sort((a, b) => a.doneS - b.doneS)[0];
  }
}
