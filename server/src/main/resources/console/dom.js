// Elements are only ever made here, from strings that become text nodes. So no value is ever read as markup.

export const byId = id => document.getElementById(id);

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  children.flat().filter(Boolean).forEach(child => element.append(child));
  return element;
}

/** Such as "1 row" and "1,200 rows". */
export const counted = (count, noun) => `${Number(count).toLocaleString('en')} ${noun}${Number(count) === 1 ? '' : 's'}`;
