package directory

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"

	"github.com/rollcall/rollcall/internal/platform/birthtime"
)

// IdentityFileName is the attachment of a backup that has the result of Location.ReadFileIdentity.
const IdentityFileName = "BACKUP-DIRECTORY-IDENTITY"

// ReadFileIdentity returns a value that changes whenever Write installs a version, and that no copy of l.File has. It is
// empty if this process cannot replace that file, or the file system has no birth times.
func (l Location) ReadFileIdentity() string {
	path, err := filepath.EvalSymlinks(l.File)
	// A link fails where a rename would: in a read-only directory, and on a file that is a mount point.
	probePath := path + "." + rand.Text()
	if err != nil || os.Link(path, probePath) != nil || os.Remove(probePath) != nil {
		return ""
	}
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	if bornAt, isKnown := birthtime.Read(file.Fd()); isKnown {
		return strconv.FormatInt(bornAt.UnixNano(), 10)
	}
	return ""
}
