// The seed map. Like every chart it is drawn in CSS pixels, so its text has the same size at every width.

import { createScale, createSvg, getElement, getGroupColor, getGroupUrl, measureLabel, setChildren } from "./elements.js";
import { formatGroupLabel, formatPercent } from "./format.js";
import { computeSizes } from "./table.js";

const MARGIN = 34;
// The radii shrink until the circles' total area is at most these shares of the map.
const SMALLEST_CIRCLE = { radius: 11, areaShare: 0.42 };
const LARGEST_CIRCLE = { radius: 30, areaShare: 0.2 };
const CIRCLE_GAP = 2;
const MAX_SEPARATION_PASSES = 200;
const MAX_PAIR_CHECKS = 1e7;
const LAYOUT_TOLERANCE = { position: 16, radius: 2 };
const LABEL = { maxLength: 20, height: 14 };

// The last result of separateCircles, by group ID. A small change of its input can reorder many circles,
// so it is kept until a circle's position or radius changes by more than LAYOUT_TOLERANCE pixels.
let layout = new Map();

function isLayoutCurrent(circles) {
  return circles.length === layout.size && circles.every(({ group, x, y, radius }) => {
    const target = layout.get(group.id)?.target;
    return target && Math.hypot(x - target.x, y - target.y) <= LAYOUT_TOLERANCE.position && Math.abs(radius - target.radius) <= LAYOUT_TOLERANCE.radius;
  });
}

function clamp(value, min, max) {
  return Math.min(Math.max(value, min), max);
}

export function renderMap(groups) {
  const { clientWidth: width, clientHeight: height } = getElement("map");
  // Symmetric extents put the origin, where the groups are densest, at the center.
  const listExtent = (axis) => groups.flatMap((group) => [group.map_position[axis], -group.map_position[axis]]);
  const [toX, toY] = [createScale(listExtent(0), MARGIN, width - MARGIN), createScale(listExtent(1), height - MARGIN, MARGIN)];
  const entries = computeSizes(groups).sort((a, b) => b.share - a.share);
  const computeRadius = ({ radius, areaShare }, share) => Math.min(radius, Math.sqrt(areaShare * width * height * share / Math.PI));
  const [minRadius, maxRadius] = [computeRadius(SMALLEST_CIRCLE, 1 / groups.length), computeRadius(LARGEST_CIRCLE, entries[0].share)];
  // The offset of one pixel gives groups at the same position a direction in which to separate.
  const circles = entries.map(({ group, share, relativeSize }) => ({
    group, share, radius: Math.max(minRadius, maxRadius * Math.sqrt(relativeSize)),
    x: toX(group.map_position[0]) + Math.cos(group.id), y: toY(group.map_position[1]) + Math.sin(group.id),
  }));
  if (!isLayoutCurrent(circles)) {
    layout = new Map(circles.map((circle) => [circle.group.id, { target: { ...circle }, result: circle }]));
    separateCircles(circles, width, height);
  }
  for (const circle of circles) ({ x: circle.x, y: circle.y } = layout.get(circle.group.id).result);
  const seeds = circles.map(({ group, share, radius, x, y }) => createSvg("a", { class: "seed", href: getGroupUrl(group.id) },
    createSvg("title", {}, `group ${formatGroupLabel(group)}: ${formatPercent(share)} of active clients`),
    createSvg("circle", { cx: x, cy: y, r: radius, color: getGroupColor(group.id) })));
  setChildren("map", [...seeds, ...createLabels(circles, width)]);
}

// Moves overlapping circles apart. Two principal components put most of a large set of centroids near the origin.
// Each pass moves all circles at once, so that the result does not depend on their order.
function separateCircles(circles, width, height) {
  for (let pass = 0; pass < Math.min(MAX_SEPARATION_PASSES, MAX_PAIR_CHECKS / circles.length ** 2); pass++) {
    const positions = circles.map((circle) => {
      let { x, y } = circle;
      for (const other of circles) {
        const offsetX = circle.x - other.x;
        const offsetY = circle.y - other.y;
        const distance = Math.sqrt(offsetX ** 2 + offsetY ** 2);
        const overlap = circle.radius + other.radius + CIRCLE_GAP - distance;
        if (overlap <= 0 || distance === 0) continue;
        // The smaller circle moves further.
        const step = overlap / 2 * other.radius ** 2 / (circle.radius ** 2 + other.radius ** 2);
        x += offsetX / distance * step;
        y += offsetY / distance * step;
      }
      // The steps from many circles at one position would add up to the width of the map.
      const scale = Math.min(1, circle.radius / 2 / Math.hypot(x - circle.x, y - circle.y));
      [x, y] = [circle.x + scale * (x - circle.x), circle.y + scale * (y - circle.y)];
      return { x: clamp(x, circle.radius + 1, width - circle.radius - 1), y: clamp(y, circle.radius + 1, height - circle.radius - 1) };
    });
    circles.forEach((circle, index) => Object.assign(circle, positions[index]));
  }
}

// A label has the group's name unless that would cover another circle. It is omitted if it would overlap that of a larger group.
function createLabels(circles, mapWidth) {
  const labels = [];
  for (const circle of circles) {
    const [withName, withoutName] = [circle.group, { ...circle.group, name: "" }].map((group) => {
      const text = formatGroupLabel(group, LABEL.maxLength);
      const halfWidth = measureLabel(text) / 2;
      return { text, halfWidth, x: clamp(circle.x, halfWidth, mapWidth - halfWidth), y: circle.y };
    });
    const isCovered = (other) => other !== circle &&
      Math.abs(other.x - withName.x) < other.radius + withName.halfWidth && Math.abs(other.y - circle.y) < other.radius + LABEL.height / 2;
    const label = circles.some(isCovered) ? withoutName : withName;
    const isOverlapping = (other) => Math.abs(other.x - label.x) < other.halfWidth + label.halfWidth + 1 && Math.abs(other.y - label.y) < LABEL.height;
    if (!labels.some(isOverlapping)) labels.push(label);
  }
  return labels.map(({ text, x, y }) => createSvg("text", { class: "label", x, y }, text));
}
