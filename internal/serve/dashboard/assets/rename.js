// The form that renames a group.

import { sendOperation } from "./api.js";
import { getElement } from "./elements.js";

export function resetRenameForm() {
  getElement("rename").reset();
  getElement("rename-error").textContent = "";
}

// After a viewer's token is refused, the form asks for an admin token. That token is used once, and is not stored.
export async function submitRename(group, isRemoval) {
  const [fields, tokenInput] = [getElement("rename-fields"), getElement("admin-token")];
  const [token, submittedHash] = [tokenInput.value.trim(), location.hash];
  [tokenInput.value, fields.disabled] = ["", true];
  const operation = { type: "rename", group, name: isRemoval ? "" : getElement("name").value.trim() };
  const error = await sendOperation(operation, token).then(() => null, (reason) => reason);
  fields.disabled = false;
  if (location.hash !== submittedHash) return; // The form now belongs to another group.
  if (!error) return resetRenameForm();
  if (error.isTokenRefused) tokenInput.hidden = false;
  getElement("rename-error").textContent = describeFailure(error, token !== "");
}

function describeFailure(error, hasEnteredToken) {
  if (error.isTokenRefused) {
    return `${hasEnteredToken ? "That is not an admin token of this cluster" : "Renaming needs an admin token"}. Enter the content of operator/admin-token.`;
  }
  if (error.status < 500) return `The group was not renamed: ${error.message}.`;
  return "The cluster did not confirm the change. If the name does not appear, try again.";
}
