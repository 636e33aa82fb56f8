"""A query as a pandas data frame. Try it: python3 query.py 'SELECT * FROM samples'"""

import hashlib
import hmac
import os
import secrets
import sys

import pandas
import requests


def _answer(reply):
    answer = reply.json()  # A transfer that broke is not JSON, so it raises.
    if not reply.ok:
        raise RuntimeError(answer["error"]["message"])
    return answer


def _require_node(url):
    """Anyone can listen at an http:// URL, so a node first proves that it knows the token's hash."""
    key = hashlib.sha256(os.environ["SEQSHARD_TOKEN"].strip().encode()).digest()
    nonce, name = secrets.token_hex(), url.replace("//localhost:", "//127.0.0.1:")
    hello = _answer(
        requests.get(url + "/hello", {"user": key[:8].hex(), "nonce": nonce, "url": name})
    )
    text = "\n".join(["proof", nonce, name, hello["run"], str(hello["direct"]).lower()])
    if hello["proof"] != hmac.digest(key, text.encode(), "sha256").hex():
        raise RuntimeError(url + " has not proved itself.")


def _with_token(request):
    """As auth, since requests would put an entry of ~/.netrc in the place of a header."""
    request.headers["Authorization"] = "Bearer " + os.environ["SEQSHARD_TOKEN"]
    return request


def _column(kind, values):
    if kind == "real":  # JSON has infinity and NaN as text.
        return pandas.Series([v if v is None else float(v) for v in values], dtype="float64")
    if kind == "integer":  # Left alone, a NULL would turn the others into floats.
        return pandas.Series(pandas.array(values, dtype="Int64" if None in values else "int64"))
    return pandas.Series(values, dtype=None if values else object)


def query(sql):
    url = os.environ["SEQSHARD_URL"].split(",")[0].strip().rstrip("/")
    if not url.lower().startswith("https:"):
        _require_node(url)
    reply = requests.post(
        url + "/v1/query?format=json",
        data=sql.encode(),
        auth=_with_token,
        verify=os.environ.get("SEQSHARD_CA") or True,
    )
    answer = _answer(reply)
    return pandas.DataFrame(
        {
            column["name"]: _column(column["type"], [row[i] for row in answer["rows"]])
            for i, column in enumerate(answer["columns"])
        }
    )


if __name__ == "__main__":
    print(query(sys.argv[1]).to_csv(index=False), end="")
