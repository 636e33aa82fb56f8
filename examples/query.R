# A query as a data frame. Try it: Rscript query.R 'SELECT sample, bases FROM samples'

.answer <- function(url, request = curl::new_handle()) {
  reply <- curl::curl_fetch_memory(url, request)
  # A transfer that broke is not JSON.
  content <- rawConnection(reply$content)
  on.exit(close(content))
  answer <- jsonlite::parse_json(content, bigint_as_char = TRUE)
  if (reply$status_code != 200) stop(answer$error$message)
  answer
}

# Anyone can listen at an http:// URL, so a node first proves that it knows the token's hash.
.require_node <- function(url) {
  hex <- function(bytes) paste(as.raw(bytes), collapse = "")
  key <- as.raw(openssl::sha256(charToRaw(trimws(Sys.getenv("SEQSHARD_TOKEN")))))
  nonce <- hex(openssl::rand_bytes(32))
  name <- sub("//localhost:", "//127.0.0.1:", url, fixed = TRUE)
  hello <- .answer(paste0(url, "/hello?user=", hex(key[1:8]), "&nonce=", nonce, "&url=", curl::curl_escape(name)))
  text <- paste("proof", nonce, name, hello$run, tolower(hello$direct), sep = "\n")
  if (!identical(hello$proof, hex(openssl::sha256(charToRaw(text), key = key)))) {
    stop(url, " has not proved itself.")
  }
}

query <- function(sql) {
  url <- sub("/+$", "", trimws(sub(",.*", "", Sys.getenv("SEQSHARD_URL"))))
  if (!startsWith(tolower(url), "https:")) .require_node(url)
  # With no locale, R would write each byte of a letter such as alpha as <ce>.
  Encoding(sql) <- ifelse(Encoding(sql) == "unknown" & validUTF8(sql), "UTF-8", Encoding(sql))
  request <- curl::new_handle(copypostfields = charToRaw(paste(enc2utf8(sql), collapse = "\n")))
  curl::handle_setheaders(request, Authorization = paste("Bearer", Sys.getenv("SEQSHARD_TOKEN")))
  if (nzchar(Sys.getenv("SEQSHARD_CA"))) curl::handle_setopt(request, cainfo = Sys.getenv("SEQSHARD_CA"))
  answer <- .answer(paste0(url, "/v1/query?format=json"), request)
  names <- sapply(answer$columns, `[[`, "name")
  column <- function(i) {
    type <- answer$columns[[i]]$type
    values <- lapply(answer$rows, function(row) if (is.null(row[[i]])) NA else row[[i]])
    if (type %in% c("list", "map")) return(values)
    if (type == "real") return(vapply(values, as.numeric, 0)) # JSON has infinity and NaN as text.
    if (type == "integer" && any(vapply(values, is.character, NA))) {
      warning(names[i], " is text, since R has no exact integers that large.")
      return(vapply(values, function(v) if (is.numeric(v)) sprintf("%.0f", v) else as.character(v), ""))
    }
    c(logical(), unlist(values))
  }
  list2DF(setNames(lapply(seq_along(names), column), names))
}

if (sys.nframe() == 0) {
  options(scipen = 15) # 3000000000, not 3e+09
  frame <- query(commandArgs(TRUE))
  cells <- function(values) {
    joined <- function(v) paste0(names(v), if (length(names(v))) "=", unlist(v), collapse = ";")
    text <- if (is.list(values)) vapply(values, joined, "") else paste(values)
    ifelse(grepl('[",\r\n]', text), paste0('"', gsub('"', '""', text), '"'), text)
  }
  rows <- do.call(paste, c(unname(lapply(frame, cells)), sep = ","))
  writeLines(c(paste(cells(names(frame)), collapse = ","), rows), useBytes = TRUE)
}
