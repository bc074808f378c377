// Package dashboard embeds the web page that shows the whole cluster. The page
// is plain ES modules and CSS, loads nothing from another origin, and reads
// only GET /admin/v1/status and GET /admin/v1/requests/{id}.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var embeddedFiles embed.FS

// NewHandler serves the page at / and its files next to it.
func NewHandler() http.Handler {
	files, err := fs.Sub(embeddedFiles, "static")
	if err != nil {
		panic(err) // Sub fails only for a malformed directory name.
	}
	handler := http.NewServeMux()
	handler.Handle("GET /", http.FileServerFS(files))
	return handler
}
