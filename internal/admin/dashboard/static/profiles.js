// The table of a pool's profiles.
import { createTable, defineFigure, renderCodeSpans } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount } from "./format.js";

const COLUMNS = [
  { title: "Profile", renderCell: (profile) => createElement("code", {}, profile.id.slice(0, 8)) },
  defineFigure("Active servers", (profile) => formatCount(profile.server_count)),
  defineFigure("Slots", (profile) => formatCount(profile.slot_count)),
  { title: "Description", renderCell: (profile) => renderCodeSpans(profile.summary) },
];

export const renderProfiles = (profiles) => renderChildren(getElement("profiles"), profiles.length > 0 && createTable(COLUMNS, profiles));
