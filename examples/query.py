"""A query as a pandas data frame. Try it: python3 query.py 'SELECT * FROM samples'"""

import os
import sys

import pandas
import requests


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
    reply = requests.post(
        os.environ["SEQSHARD_URL"].split(",")[0] + "/v1/query?format=json",
        data=sql.encode(),
        auth=_with_token,
        verify=os.environ.get("SEQSHARD_CA") or True,
    )
    answer = reply.json()  # A transfer that broke is not JSON, so it raises.
    if not reply.ok:
        raise RuntimeError(answer["error"]["message"])
    return pandas.DataFrame(
        {
            column["name"]: _column(column["type"], [row[i] for row in answer["rows"]])
            for i, column in enumerate(answer["columns"])
        }
    )


if __name__ == "__main__":
    print(query(sys.argv[1]).to_csv(index=False), end="")
