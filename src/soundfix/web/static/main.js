// Signs in, joins the feed to the panels and the map, and says when what is on show is no longer live.

import * as api from "./api.js";
import { Focus } from "./focus.js";
import { ENOUGH_ARRAYS } from "./coverage.js";
import { byId, capital, duration, element, fill, plural, say } from "./dom.js";
import { boundsOf, EARTH, latLonOf, SiteMap, spaceOf } from "./map.js";
import { Operator } from "./operator.js";
import { Ranger, SUMMARY } from "./ranger.js";
import { warningsOf } from "./regions.js";
import { beginSession, causeOfSignOut, keepForOffline, keepToken, keptForOffline, recall, recallCursor, remember, rememberCursor, session, signOut } from "./session.js";
import { Summary } from "./summary.js";
import { absorbDoubleTaps } from "./taps.js";
import { unsentMarks } from "./unsent.js";
import { Upkeep } from "./upkeep.js";

// Drawing on a timer, and not for each line, keeps the cost the same at any rate of events.
const RENDER_MS = 500;
const POLL_MS = 5000;
const MARKS_PAUSE_MS = 500;
const OPERATOR_POLL_MS = 2000;
const EXPIRY_NOTICE_S = 3 * 86400;
const FAILURE_S = 8;
const FIRST_CONNECTION_S = 4;
// A page that is this far behind reads history again, which has the newest incidents first.
const RELOAD_BEHIND_S = 30;
const SIGN_OUT_MS = 3000;

class Page {
  #map = new SiteMap(byId("map"), (thing) => this.#tapped(thing));
  #ranger = new Ranger(this);
  #summary = new Summary(this, () => ({ ...this.#ranger.kinds, ...this.#ranger.ground }));
  #operator = new Operator(this);
  #upkeep = new Upkeep();
  #regions = new Map();
  focus = new Focus();
  #status = null;
  #sections = null;
  #missedFrom = null;
  #feed = null;
  #openedS = Date.now() / 1000;
  #loads = 0;
  #loadDue = true;
  #loadedBox;
  /** The epoch by which the incidents were loaded, and the last one that was found to leave them as they are. */
  #epochs = { loaded: 0, checked: 0 };
  #chosenSpace = null;
  #spaces = [];
  #hurry = () => {};
  #failure = { text: "", untilS: 0 };

  /** What this tab last showed, until history has been loaded. */
  #kept = recall("view");
  /** How far any tab had followed the feed when this one opened. What came later is news here. */
  #afterAtOpening = recallCursor();
  #keptS = null;
  #marksDue = () => {};

  /** An incident that `isLinked` is brought into view. Otherwise the map stays as it was left. */
  constructor(firstTab, incident, isLinked) {
    byId("tab-incidents").onclick = () => this.openTab("incidents");
    byId("tab-operator").onclick = () => {
      this.openTab("operator");
      this.report(this.#operator.refresh(this.#status));
    };
    byId("space").onchange = ({ target }) => this.#showSite(target.value);
    byId("fit").onclick = () => this.#showSite(null);
    byId("sign-out").onclick = async () => {
      if (!confirm("Sign out? You will need your token to sign in again, and no alarm will ring here.")) return;
      await Promise.race([this.#ranger.marking.saveNote(), api.sleep(SIGN_OUT_MS)]);
      signOut();
    };
    byId("banners").onclick = ({ target }) => target.matches("p.banner") && target.classList.toggle("open");
    document.addEventListener("visibilitychange", () => document.hidden && this.#keepView());
    addEventListener("pagehide", () => this.#keepView());
    if (this.#kept?.map) this.#chosenSpace = this.#map.restore(this.#kept.map);
    if (incident) this.#ranger[isLinked ? "open" : "select"](incident);
    this.#summary.followHistory();
    setInterval(() => this.render(), RENDER_MS);
    this.#poll(firstTab ?? (incident ? null : this.#kept?.tab));
    this.#followMarks();
  }

  #shown() {
    return { store: this.#ranger.save(), regions: [...this.#regions], heardS: this.#feed.heardS, after: this.#feed.after };
  }

  #keepView() {
    const shown = this.#feed ? this.#shown() : this.#kept?.shown;
    if (this.#feed) rememberCursor(this.#feed.after);
    remember("list", this.#ranger.listPlace);
    remember("news", this.#ranger.news.save());
    remember("view", { map: this.#map.save(), tab: byId("operator").hidden ? "incidents" : "operator", shown });
  }

  /** Put back what this tab showed before it was reloaded, or else another did, since nothing newer can be had. */
  async #showKept() {
    if (this.#feed || this.#keptS !== null) return;
    const [basemap, tiles, sections, anyShown] = await Promise.all(["basemap", "tiles", "sections", "shown"].map(keptForOffline));
    if (basemap && this.#status === null) this.#map.setBasemap(basemap);
    if (tiles && this.#status === null) this.#map.setTiles(tiles);
    if (sections && !this.#sections) this.#map.setSections(sections);
    if (this.#feed || !(this.#kept?.shown ?? anyShown)) return;
    const { store, regions, heardS } = this.#kept?.shown ?? anyShown;
    this.#ranger.restore(store);
    [this.#regions, this.#keptS] = [new Map(regions), heardS];
  }

  /** The feed says when there are new marks. They are also polled, apart from any call that may be slow. */
  async #followMarks() {
    while (true) {
      const due = new Promise((resolve) => (this.#marksDue = resolve));
      const failed = this.#feed && (await this.#upkeep.watch("marks", this.#ranger.refreshMarks()).catch(() => true));
      await api.sleep(MARKS_PAUSE_MS);
      if (!failed) await Promise.race([due, api.sleep(POLL_MS)]);
    }
  }

  /** Fetch the history again, and follow the feed from just before it was fetched, so nothing falls between. */
  reload() {
    this.report(this.#upkeep.watch("positions", this.#load()));
  }

  async report(promise) {
    try {
      await promise;
    } catch (error) {
      this.#failure = { text: `That did not work: ${error.message}`, untilS: api.nowS() + FAILURE_S };
    }
  }

  /** The service's filters for the summary on show, or null. */
  get summaryQuery() {
    return this.#summary.query;
  }

  get isLimitedToSections() {
    return this.#ranger.isLimitedToSections;
  }

  goTo(place) {
    this.#chosenSpace = spaceOf(place);
    this.#map.goTo(place);
  }

  render() {
    const operating = !byId("operator").hidden;
    const [ranger, operator] = [this.#ranger, this.#operator];
    const regions = this.focus.withFarRegions(this.#regions).filter((region) => region.frame);
    ranger.render();
    this.#summary.render();
    if (operating) operator.render();
    this.#map.scene = {
      regions,
      focus: this.#ranger.ground.bbox || operating ? this.focus.area : null,
      incidents: ranger.placed,
      selected: ranger.selected,
      live: ranger.live,
      roughAreas: ranger.roughAreas,
      spots: operating ? (operator.needs?.test_sounds ?? []) : [],
      summary: operating ? null : this.#summary.found,
      own: ranger.position.fix,
      arrays: operating ? operator.placed : [],
      coverage: operating && byId("coverage").checked ? operator.coverage : null,
      overlay: operating ? operator.overlay : null,
    };
    this.#renderSpace(regions);
    if (this.focus.follow(this.#map)) this.#hurry();
    this.#renderBanners(regions.filter((region) => this.#regions.has(region.region)));
    ranger.marking.renderUnsent();
    this.#renderLegend(operating);
    this.#map.repaint();
  }

  async #poll(firstTab) {
    while (true) {
      try {
        await this.#upkeep.watch("positions", this.#catchUp(firstTab));
        await this.#upkeep.watch("incidents", this.#ranger.refresh(), SUMMARY.timeoutMs);
        if (this.#isLive) rememberCursor(this.#feed.after);
        if (this.#isLive && byId("operator").hidden) keepForOffline("shown", this.#shown());
        if (!byId("operator").hidden) await this.#operator.refresh(this.#status);
      } catch (error) {
        if (error.status === 403)
          signOut(this.#status ? `${capital(error.message)}.` : "That is a device token, which may only send reports.");
        await this.#showKept();
        // Any other failure is tried again, and a banner tells of it meanwhile.
      }
      const pauseMs = byId("operator").hidden && !this.#loadDue && !this.#upkeep.trouble ? POLL_MS : OPERATOR_POLL_MS;
      await Promise.race([api.sleep(pauseMs), new Promise((resolve) => (this.#hurry = resolve))]);
    }
  }

  /** Ask for the site's status, and load the history again if what is on show no longer holds. */
  async #catchUp(firstTab) {
    const first = this.#status === null;
    this.#status = await api.status().catch((error) => {
      this.#operator.failure = error;
      throw error;
    });
    if (first) this.#welcome(firstTab);
    this.#sections ??= await this.#loadSections();
    if (await this.focus.refresh(this.#status)) this.render();
    if (this.#feed) {
      this.#feed.end = Number(this.#status.cursor);
      this.#loadDue ||= this.#feed.isConnected && api.nowS() - this.#feed.heardS > RELOAD_BEHIND_S;
    }
    this.#loadDue ||= this.#loadedBox !== this.#ranger.ground.bbox;
    if (this.#loadDue || (await this.#restated())) await this.#load();
  }

  get #isLive() {
    return Boolean(this.#feed?.live) && !this.#upkeep.trouble;
  }

  /** New ties, or a merge of frames, move earlier incidents with no line on the feed. */
  async #restated() {
    const epochs = this.#epochs;
    if (this.#status.epoch <= epochs.checked) return false;
    const { epoch, restated } = await api.get("restated", { epoch: epochs.loaded, ...this.#ranger.ground });
    epochs.checked = epoch;
    return restated;
  }

  #welcome(firstTab) {
    byId("tabs").hidden = byId("evidence").hidden = this.#status.role !== "admin";
    if (firstTab === "operator" && this.#status.role === "admin") this.openTab(firstTab);
    this.report(api.get("basemap").then((features) => (this.#map.setBasemap(features), keepForOffline("basemap", features))));
    this.report(api.get("tiles").then((found) => (this.#map.setTiles(found), keepForOffline("tiles", found))));
  }

  async #loadSections() {
    const sections = await api.get("sections");
    this.#map.setSections(sections);
    keepForOffline("sections", sections);
    this.#ranger.offerSections(sections);
    // A summary that a reload has opened began before the section was known.
    this.#summary.load();
    return sections;
  }

  async #load() {
    const load = ++this.#loads;
    this.#loadDue = true;
    const openForS = Date.now() / 1000 - this.#openedS;
    // The old feed may be of other ground, so what it brings until a load succeeds says nothing of this.
    this.#missedFrom ??= this.#feed && { after: this.#feed.after, heardS: this.#feed.heardS };
    const { cursor, epoch, now } = await api.status();
    const { ground, feedKinds: kind } = this.#ranger;
    const { after, heardS } = this.#missedFrom ?? this.#kept?.shown ?? { after: this.#afterAtOpening, heardS: now - openForS };
    const show = await this.#ranger.load({ after, heardS });
    if (load !== this.#loads) return;
    show();
    [this.#loadDue, this.#epochs] = [false, { loaded: epoch, checked: epoch }];
    [this.#loadedBox, this.#missedFrom] = [ground.bbox, null];
    this.#feed?.stop();
    const regions = this.focus.isLarge ? "near" : undefined;
    this.#feed = new api.Feed(cursor, { kind, ...ground, regions }, {
      connected: () => (this.#regions.clear(), this.#marksDue()),
      marks: () => this.#marksDue(),
      location: (line) => this.#ranger.take(line),
      region: (state) =>
        state.arrays || state.state !== "healthy"
          ? this.#regions.set(state.region, state)
          : this.#regions.delete(state.region),
      gone: () => (this.#loadDue = true),
    });
    this.render();
  }

  openTab(name) {
    for (const tab of ["incidents", "operator"]) {
      byId(tab).hidden = tab !== name;
      byId(`tab-${tab}`).ariaPressed = tab === name;
    }
    this.render();
  }

  #tapped(thing) {
    if (thing.array !== undefined) return this.#operator.choose(thing);
    this.openTab("incidents");
    this.#ranger[thing.isOutOfView ? "open" : "select"](thing.id);
  }

  #showSite(space) {
    [this.#chosenSpace, this.#map.moved] = [space, false];
    this.render();
  }

  /** Show the space that the user chose, or else the one with the most arrays. */
  #renderSpace(regions) {
    const { overlay } = this.#map.scene;
    const sizes = new Map();
    for (const region of regions)
      sizes.set(spaceOf(region), (sizes.get(spaceOf(region)) ?? 0) + region.arrays);
    if (sizes.size) this.#leaveFormerSpaces([...sizes.keys()]);
    const areas = this.#ranger.roughAreas.map((line) => ({ bbox: line.region_bbox }));
    const tied = this.#map.scene.arrays.filter((array) => array.at_tie).map(latLonOf);
    if ((areas.length || tied.length) && !sizes.has(EARTH)) sizes.set(EARTH, 0);
    if (this.#chosenSpace && !sizes.has(this.#chosenSpace)) sizes.set(this.#chosenSpace, 0);
    const spaces = [...sizes.keys()].sort((a, b) => sizes.get(b) - sizes.get(a));
    const space = this.#chosenSpace ?? spaces[0] ?? overlay?.space ?? this.#map.space;
    const option = (name) => new Option(name === EARTH ? "Tied map" : `Frame ${name}`, name);
    fill(byId("space"), spaces.map(option));
    Object.assign(byId("space"), { value: space, hidden: spaces.length < 2 });
    this.#map.setSpace(space);
    if (this.#map.moved) return;
    const here = (each) => spaceOf(each) === space;
    const boxes = (regions.some(here) ? regions : areas).filter(here).map(boundsOf);
    const points = this.#ranger.placed
      .map(({ place }) => place)
      .filter(here)
      .map(latLonOf);
    if (overlay?.space === space && overlay.arrays.size)
      this.#map.fit(L.latLngBounds([...overlay.arrays.values()]).pad(0.16));
    else if (boxes.length) this.#map.fit(boxes.reduce((all, box) => all.extend(box)));
    else if (tied.length && space === EARTH) this.#map.fit(L.latLngBounds(tied).pad(0.1));
    else if (points.length) this.#map.fit(L.latLngBounds(points).pad(0.1));
  }

  /** Nothing new is ever drawn in a frame that has been tied or merged, so the page must not stay on one. */
  #leaveFormerSpaces(spaces) {
    const ended = this.#spaces.filter((space) => !spaces.includes(space));
    // An old incident may lie in a frame that nothing has succeeded. That is shown while the incident is.
    const unwanted = ended.includes(this.#chosenSpace) || this.#ranger.selected === null;
    if (unwanted && !spaces.includes(this.#chosenSpace)) this.#chosenSpace = null;
    if (ended.length) this.#hurry();
    this.#spaces = spaces;
  }

  #renderBanners(regions) {
    const feed = this.#feed;
    const unanswered = feed?.live && this.#upkeep.trouble;
    const heardS = unanswered ? unanswered.doneS : (feed?.heardS ?? this.#keptS);
    const quietS = heardS ? api.nowS() - heardS : Date.now() / 1000 - this.#openedS;
    const lost = !this.#isLive && (feed?.wasLive || (!feed && heardS) || quietS > FIRST_CONNECTION_S);
    const [text, tone] = this.#isLive ? ["Live", "good"] : lost ? ["Not live", "bad"] : ["Connecting", ""];
    Object.assign(byId("link"), { textContent: text, className: `pill ${tone}` });
    document.body.classList.toggle("lost", Boolean(lost));
    // The phone's clock has been set back if the last line seems yet to come.
    const howOld = quietS < -FIRST_CONNECTION_S ? "of unknown age" : `${duration(quietS)} old`;
    const age = heardS ? `What you see is ${howOld}.` : "Nothing has been loaded.";
    const cause = api.isUnavailable ? " The service is starting, or has no majority of its machines running." : "";
    const trouble = unanswered
      ? ` New sounds reach you, but ${unanswered.name} may have changed: ${unanswered.failure ?? "the site is slow to answer"}. Trying again…`
      : feed?.isConnected
        ? " The page is catching up."
        : ` New sounds cannot reach you.${cause} Trying again…`;
    say(byId("lost"), lost && age + trouble);
    const degraded = regions.filter((region) => region.state === "degraded" || region.state === "unconfirmed");
    const leftS = (this.#status?.expires ?? Infinity) - api.nowS();
    const expiry = `Your token expires in ${duration(Math.min(leftS, EXPIRY_NOTICE_S))}, and this page then stops. Ask an admin to renew it.`;
    say(byId("expiry"), leftS < EXPIRY_NOTICE_S && expiry);
    say(byId("degraded"), warningsOf(degraded).join(" "));
    say(byId("notice"), api.nowS() < this.#failure.untilS ? this.#failure.text : this.#notice());
  }

  #notice() {
    if (this.#status === null) return "";
    const [file] = api.saving;
    if (file) return `Saving ${file.name}: ${(file.bytes / 1e6).toFixed(1)} MB so far…`;
    const { calibrated, calibrating } = this.#status.arrays;
    if (calibrated + calibrating === 0 && this.#status.epoch === 0) return "No array has reported yet.";
    if (["unreachable", "quiet"].includes(this.#regions.get("unplaced")?.reason))
      return "Learning where the microphones are has stalled: most of those with no place yet have stopped reporting.";
    if (calibrating > calibrated)
      return `Still learning where the microphones are, so sounds may come late: ${calibrated} of ${calibrated + calibrating} so far.`;
    const untied = this.#map.space !== null && this.#map.space !== EARTH;
    const limited = [this.#ranger.ground.bbox && "sounds", !byId("operator").hidden && "arrays"].filter(Boolean).join(" and ");
    const notices = [
      this.#map.scene.focus && `Only the ${limited} inside the dashed square are shown. Move the map to look elsewhere.`,
      this.#ranger.ground.bbox && "Only those ring the alarm.",
      untied && `Up is not north: map ${this.#map.space} has no GPS fixes yet.`,
    ];
    return notices.filter(Boolean).join(" ");
  }

  #renderLegend(operating) {
    const entries = [
      ["gunshot", "Gunshot"],
      ["chainsaw", "Chainsaw"],
      ["delayed", "Delayed"],
    ];
    if (byId("other").checked) entries.push(["other", "Other sound"]);
    if (this.#ranger.position.fix) entries.push(["own", "You"]);
    if (this.#map.scene.summary) entries.push(["hot", "Hot spot"]);
    if (operating) {
      entries.push(
        ...["calibrated", "unconfirmed", "calibrating", "suspect", "silent"].map((state) => [state, capital(state)]),
      );
      if (this.#operator.needs?.test_sounds.length) entries.push(["spot", "Sound a horn here"]);
      entries.push(["weak", `Under ${ENOUGH_ARRAYS} arrays in range`]);
      if (this.#operator.overlay) entries.push(["truth", `From ${this.#operator.overlay.label}`]);
    }
    fill(
      byId("legend"),
      entries.map(([tone, text]) => element("li", tone, text)),
    );
  }
}

function askForToken() {
  const { length } = unsentMarks();
  const unsent = length ? `Not saved: ${plural(length, "mark")}, which you can send after signing in.` : "";
  say(byId("sign-in-error"), `${causeOfSignOut()} ${unsent}`.trim());
  // A second Escape closes a dialog whatever its page says, and there is nothing behind this one.
  byId("sign-in").oncancel = (event) => event.preventDefault();
  byId("sign-in").onclose = () => byId("sign-in").showModal();
  byId("sign-in").showModal();
}

/** Browsers have service workers only on HTTPS and on the machine itself. */
async function prepareForNoNetwork() {
  if (!isSecureContext) return;
  await navigator.serviceWorker.register("offline.js");
  const files = performance.getEntriesByType("resource").map(({ name }) => name);
  (await navigator.serviceWorker.ready).active.postMessage([location.href.split("#")[0], ...new Set(files)]);
}

byId("sign-in-form").onsubmit = async (event) => {
  event.preventDefault();
  await keepToken(byId("token").value);
  location.reload();
};
addEventListener("unauthorised", () => signOut("That token is unknown, has expired or has been revoked."));
// A link that is followed while the page is open has no state, unlike the page's own steps.
addEventListener("hashchange", () => location.hash && history.state === null && location.reload());

// A link may carry the token after its #, which browsers never send. It is taken out of the address at once.
const link = new URLSearchParams(location.hash.slice(1));
const isReturn = history.state !== null;
if (!isReturn) history.replaceState({}, "", location.pathname);
const isRefused = link.has("token") && !(await keepToken(link.get("token")));
beginSession();
api.recallStatus();
absorbDoubleTaps();
// The incident that a link names is opened once the ranger has signed in.
const incident = link.get("incident")?.match(/^\w+$/)?.[0] ?? history.state.wanted ?? null;
if (session.token === null) {
  history.replaceState({ wanted: incident, ...history.state }, "");
  askForToken();
} else {
  const isLinked = !history.state.incident;
  if (isLinked) history.replaceState({ summary: history.state.summary }, "");
  const page = new Page(link.get("view"), incident, isLinked);
  if (isRefused) page.report(Promise.reject(new Error("the link's token is unknown, so yours is kept.")));
  // The page works without it, as where a certificate is not trusted.
  prepareForNoNetwork().catch(() => {});
}
