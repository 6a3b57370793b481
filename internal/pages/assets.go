package pages

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"time"
)

// asset is one embedded file. A hall's guests all load it within minutes, many over mobile networks, so it is
// compressed once, and a reload only revalidates it.
type asset struct {
	content, compressed []byte
	// entityTag is weak, because both encodings share it.
	entityTag string
}

// assetLoaders maps each URL path to a function that prepares its file on the first request.
var assetLoaders = func() map[string]func() asset {
	loaders := map[string]func() asset{}
	entries, _ := fs.ReadDir(files, "static") // The compiler has checked that the directory exists.
	for _, entry := range entries {
		loaders["/"+entry.Name()] = sync.OnceValue(func() asset { return loadAsset("static/" + entry.Name()) })
	}
	return loaders
}()

// loadAsset ignores errors, because it reads and writes only memory.
func loadAsset(path string) asset {
	content, _ := files.ReadFile(path)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write(content)
	_ = compressor.Close()
	digest := sha256.Sum256(content)
	return asset{content: content, compressed: compressed.Bytes(), entityTag: fmt.Sprintf(`W/"%x"`, digest[:12])}
}

func serveAsset(writer http.ResponseWriter, request *http.Request) {
	path := request.URL.Path
	if path == "/" {
		path = "/index.html"
	}
	load, exists := assetLoaders[path]
	if !exists {
		http.NotFound(writer, request)
		return
	}
	file, header := load(), writer.Header()
	header.Set("ETag", file.entityTag)
	header.Add("Vary", "Accept-Encoding")
	content := file.content
	if acceptsGzip(request) {
		header.Set("Content-Encoding", "gzip")
		content = file.compressed
	}
	http.ServeContent(writer, request, path, time.Time{}, bytes.NewReader(content))
}

// acceptsGzip ignores an offer with a weight, which may be zero, and a request for a range.
func acceptsGzip(request *http.Request) bool {
	for coding := range strings.SplitSeq(request.Header.Get("Accept-Encoding"), ",") {
		if strings.TrimSpace(coding) == "gzip" {
			return request.Header.Get("Range") == ""
		}
	}
	return false
}
