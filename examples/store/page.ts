// The script of public/index.html. It talks to the nodes directly, and holds only the storefront's and its customer's tokens.

/// <reference lib="dom" />
import { BrowserClient, TimeoutError, VatlineError, getToken, type PreparedCall, type Ref } from "vatline/browser";

import type { Account, Product, default as Store } from "./app.ts";

// serve.ts defines both.
declare const STOREFRONT_TOKEN: string;
declare const NODE_URLS: string[];

const client = new BrowserClient({ urls: NODE_URLS });
const storefront = client.getRef<Store>(STOREFRONT_TOKEN);
let account: Ref<Account> | undefined;
let search = new AbortController();

function getElement(id: string): HTMLInputElement {
  return document.getElementById(id) as HTMLInputElement;
}

function createElement(tagName: string, ...children: (Node | string)[]): HTMLElement {
  const element = document.createElement(tagName);
  element.append(...children);
  return element;
}

/** Every attempt has the same id, so the call takes effect once. */
async function sendUntilAnswered<Result>(call: PreparedCall<Result>): Promise<Result> {
  getElement("error").textContent = "";
  for (;;) {
    try {
      return await call.send();
    } catch (error) {
      if (!(error instanceof TimeoutError || (error instanceof VatlineError && error.isRetryable))) throw error;
      await new Promise((resolve) => setTimeout(resolve, 250));
    }
  }
}

async function showAccount(token: string): Promise<void> {
  account = client.getRef<Account>(token);
  for await (const { name, orders } of client.watch(account).getOverview()) {
    [getElement("sign-up").hidden, getElement("account").hidden] = [true, false];
    getElement("customer").textContent = `Orders of ${name}`;
    getElement("orders").replaceChildren(...orders.map(({ title, status }) => createElement("li", `${title}: ${status}`)));
  }
}

async function showStock(product: Ref<Product>, element: HTMLElement, signal: AbortSignal): Promise<void> {
  for await (const stock of client.watch(product, { signal }).getStock()) element.textContent = `${stock} in stock`;
}

async function showProducts(): Promise<void> {
  search.abort();
  const { signal } = (search = new AbortController());
  const results = await client.query(storefront).searchProducts(getElement("search").value);
  if (signal.aborted) return;
  const rows = results.map(({ title, cents, product }) => {
    const [stock, button] = [createElement("output"), createElement("button", "Buy")];
    void showStock(product, stock, signal);
    button.onclick = async () => {
      if (!account) throw new Error("Sign up first.");
      await sendUntilAnswered(client.prepareCall(account).checkOut(title, getElement("card").value));
    };
    return createElement("li", `${title}, $${(cents / 100).toFixed(2)}, `, stock, " ", button);
  });
  getElement("products").replaceChildren(...rows);
}

onunhandledrejection = ({ reason }) => {
  getElement("error").textContent = reason.code === "counter_out_of_bounds" ? "Sold out." : reason.message;
};
getElement("search").oninput = showProducts;
getElement("sign-up").onsubmit = async (event) => {
  event.preventDefault();
  const token = getToken(await sendUntilAnswered(client.prepareCall(storefront).signUp(getElement("name").value)));
  localStorage.setItem("account", token);
  await showAccount(token);
};

void showProducts();
const storedToken = localStorage.getItem("account");
if (storedToken) void showAccount(storedToken);
