package governor

import (
	"bytes"
	"os"
	"regexp"
	"syscall"
	"testing"
)

func TestHugePagesAreAdvisedWithoutBecomingResident(t *testing.T) {
	pageMode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !bytes.Contains(pageMode, []byte("[madvise]")) {
		t.Skipf("the huge page mode is %q, expected madvise", pageMode)
	}
	UseHugePages()
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil || !regexp.MustCompile(`VmFlags:.* hg`).Match(mappings) {
		t.Errorf("no mapping has the flag hg (error %v)", err)
	}
	var usage syscall.Rusage
	err = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	const maxResidentKiB = 256 << 10
	if err != nil || usage.Maxrss > maxResidentKiB {
		t.Errorf("%d KiB were resident (error %v), expected at most %d", usage.Maxrss, err, maxResidentKiB)
	}
}
