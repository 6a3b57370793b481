package store

import (
	"regexp"
	"slices"
	"strings"
)

var pebbleFilePattern = regexp.MustCompile(`^(\d+\.(sst|log)|(MANIFEST|OPTIONS)-\d+|temporary\.\d+\.dbtmp)$`)

// removeFilesOfFailedOpen deletes the files that a failed pebble.Open has added to previousNames, since Pebble does so only
// after a successful one. The caller must have held the directory's lock since it listed previousNames.
//
// Open never appends to an existing manifest, so nothing refers to its tables until it creates the marker of a new one.
func removeFilesOfFailedOpen(options Options, previousNames []string) {
	names, err := options.FS.List(options.Directory)
	added := slices.DeleteFunc(names, func(name string) bool { return slices.Contains(previousNames, name) })
	if err != nil || slices.ContainsFunc(added, func(name string) bool { return strings.HasPrefix(name, "marker.") }) {
		return
	}
	for _, name := range added {
		if pebbleFilePattern.MatchString(name) {
			_ = options.FS.Remove(options.FS.PathJoin(options.Directory, name)) // Otherwise a successful Open removes it.
		}
	}
}
