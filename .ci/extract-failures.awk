# Prints the failed tests of a step's log with their messages, in at most byte_limit bytes. It omits the logs of the
# replicas. The output of go test does not tell errors from other messages, so those that read like errors come first.
# Without a failed test, it prints the end of the log.

function print_line(text) {
  text = substr(text, 1, 400)
  if ((test_byte_count += length(text) + 1) <= test_byte_limit) print text
}

function print_messages(test, is_error,   i) {
  for (i = 1; i <= message_counts[test]; i++) if (is_errors[test, i] == is_error) print_line("  " messages[test, i])
}

function add_message(test, text, is_error) {
  messages[test, ++message_counts[test]] = text
  is_errors[test, message_counts[test]] = is_error
}

function add_failure(test) {
  if (!(test in is_failed)) failed_tests[++failed_count] = test
  is_failed[test] = 1
}

{
  lines[NR % 12] = $0
  # Concurrent suites of one step start each line with their label.
  label = match($0, /^\[[a-z0-9-]+\] /) ? substr($0, 1, RLENGTH) : ""
  $0 = substr($0, length(label) + 1)
  sub(/^[ \t]+/, "")
}
/^(\{"time"|time=|$)/ { next }
/^=== (RUN|NAME|CONT)/ { current[label] = label $3; continuation_counts[label] = 0; next }
/^--- FAIL: / { add_failure(current[label] = label $3); continuation_counts[label] = 0; next }
/^(---|===|PASS|ok|FAIL$)/ { continuation_counts[label] = 0; next }
/^(panic: |fatal error: |WARNING: DATA RACE|timeout: sending signal|FAIL.*\[(build|setup) failed\])/ {
  add_failure(current[label] = label $0)
  continuation_counts[label] = 8
  next
}
/^[a-z0-9_]+\.go:[0-9]+: / {
  is_log = $0 ~ /output of .* ends with:$|expected failure: |: [0-9:]+\.[0-9]+ /
  is_error = !is_log && $0 ~ /expected|actual|violation|timeout of|started at|no outage explains|not ready|exit status|passes without/
  if (!is_log) add_message(current[label], $0, is_error)
  continuation_counts[label] = is_log ? 0 : 8
  next
}
continuation_counts[label]-- > 0 { add_message(current[label], "  " $0, is_error) }

END {
  # A parent with a failed subtest and no message of its own says nothing.
  for (i = 1; i <= failed_count; i++) {
    test = failed_tests[i]
    if (message_counts[test] || index(failed_tests[i + 1], test "/") != 1) printed_tests[++printed_count] = test
  }
  shown_count = printed_count < byte_limit / 500 ? printed_count : int(byte_limit / 500) + 1
  test_byte_limit = byte_limit / (shown_count ? shown_count : 1)
  for (i = 1; i <= shown_count && i <= printed_count; i++) {
    test_byte_count = 0
    print_line(printed_tests[i])
    print_messages(printed_tests[i], 1)
    print_messages(printed_tests[i], 0)
  }
  if (printed_count > shown_count) print "and " printed_count - shown_count " more"
  if (!printed_count) for (i = NR > 12 ? NR - 11 : 1; i <= NR; i++) print_line(lines[i % 12])
}
