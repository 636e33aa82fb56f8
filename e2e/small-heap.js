// For the tests that run nodes with a small heap on made-up genomes.

export const NODES = 3;
export const SMALL_HEAP = "-Xms128m -Xmx256m -XX:G1HeapRegionSize=1m -XX:ActiveProcessorCount=2";

let seed = 1;
export function below(limit) {
  seed = (seed * 48271) % 2147483647;
  return seed % limit;
}
export const times = (count, make) => Array.from({ length: count }, (_, index) => make(index));
export const bases = (length) => times(length, () => "ACGT"[below(4)]).join("");
