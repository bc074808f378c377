// Package adminclient implements the operator commands: each calls the admin API
// and prints the result as text or JSON.
package adminclient

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"lengthwise/internal/admin"
)

// Console runs commands against one replica.
type Console struct {
	Client *admin.Client
	Output io.Writer
	// JSON prints results as JSON instead of text.
	JSON bool
}

// printResult prints result as JSON or with writeResult, whose tab-separated columns it aligns.
func printResult[Result any](console Console, result Result, writeResult func(io.Writer, Result)) error {
	if console.JSON {
		encoded, err := json.MarshalIndent(result, "", "  ")
		if err == nil {
			_, err = fmt.Fprintln(console.Output, escapeJSON(encoded))
		}
		return err
	}
	table := tabwriter.NewWriter(console.Output, 0, 0, 2, ' ', 0)
	writeResult(table, result)
	return table.Flush()
}

func formatMilliseconds(milliseconds float64) string {
	switch {
	case milliseconds < 10:
		return fmt.Sprintf("%.1fms", milliseconds)
	case milliseconds < 1000:
		return fmt.Sprintf("%.0fms", milliseconds)
	default:
		return fmt.Sprintf("%.1fs", milliseconds/1000)
	}
}

func formatBytes(byteCount uint64) string {
	if byteCount < 1<<30 {
		return fmt.Sprintf("%.0fMiB", float64(byteCount)/(1<<20))
	}
	return fmt.Sprintf("%.1fGiB", float64(byteCount)/(1<<30))
}

// formatSample formats a measured time, which is 0 without a sample.
func formatSample(milliseconds float64) string {
	if milliseconds == 0 {
		return "-"
	}
	return formatMilliseconds(milliseconds)
}
