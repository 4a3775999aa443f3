import { Refusal, survey } from "./api.js";
import { byId, el, show } from "./dom.js";
import { showGroups } from "./groups.js";
import { showOverview } from "./overview.js";
import { askForKey, isAsking } from "./signin.js";
import { loadReads } from "./tracer.js";

const PAUSE_MS = 800;
const page = byId("console", HTMLElement);

/** The applications' versions when their reads were last listed. */
let listed = "";

async function refresh() {
  const cluster = await survey();
  const applications = Object.entries(cluster.applications).map(([name, version]) => `${name} ${version.slice(0, 8)}`);
  show("applications", ...applications.map((application) => el("span", "chip", application)));
  show("connection", el("span", "dot good", `Live, from ${cluster.node}`));
  showOverview(cluster);
  showGroups(cluster);
  page.hidden = isAsking();
  page.classList.remove("stale");
  if (listed !== applications.join()) {
    await loadReads();
    listed = applications.join();
  }
}

for (let asked = false; ; ) {
  try {
    // A tab that nobody can see costs the cluster nothing.
    if (!document.hidden) await refresh();
  } catch (error) {
    if (error instanceof Refusal && error.code === "unauthorized") {
      show("key-problem", asked ? error.message : "");
      await askForKey();
      asked = true;
      continue;
    }
    show("connection", el("span", "dot bad", error instanceof Refusal ? error.message : "This node does not answer"));
    page.classList.add("stale");
  }
  await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
}
