package marker

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestPositionOutlivesTheProcess(t *testing.T) {
	path, position := GetPath(t.TempDir(), "/data", []byte("secret"), 1), Position{[16]byte{1, 2}, 7}
	requirePosition := func(expected Position, isRefused bool) *Marker {
		t.Helper()
		marker, err := Open(path, path+"-last")
		t.Cleanup(marker.Close)
		if actual := marker.GetPosition(); actual != expected || (err != nil) != isRefused {
			t.Fatalf("Open returned %v and the error %v, expected %v", actual, err, expected)
		}
		return marker
	}
	if err := requirePosition(Position{}, false).SetPosition(position); err != nil {
		t.Fatal(err)
	}
	requirePosition(position, false)
	if other := GetPath(filepath.Dir(path), "/data", []byte("secret"), 2); other == path {
		t.Error("the next boot has the same path")
	}
	if err := os.Chmod(path, 0o666); err != nil {
		t.Fatal(err)
	}
	requirePosition(Position{}, true)
	requirePosition(Position{}, false)
}

func TestBothValuesOutlastTheProcess(t *testing.T) {
	path, position := GetPath(t.TempDir(), "/data", []byte("secret"), 1), Position{[16]byte{1, 2}, 7}
	first, err := Open(path, path+"-last")
	if err := errors.Join(err, first.SetAcknowledgementCount(9), first.SetPosition(position)); err != nil {
		t.Fatal(err)
	}
	first.Close()
	second, err := Open(path, path+"-last")
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	if second.GetPosition() != position || second.GetAcknowledgementCount() != 9 {
		t.Errorf("got %v and %d, expected %v and 9", second.GetPosition(), second.GetAcknowledgementCount(), position)
	}
}

func TestOnlyTheMarkerThatWasSetLastIsCurrent(t *testing.T) {
	pointerPath := GetPointerPath(t.TempDir(), "/data", nil)
	unitPath, manualPath := GetPath(t.TempDir(), "/data", nil, 1), GetPath(t.TempDir(), "/data", nil, 2)+"-longer"
	for index, run := range []struct {
		path                   string
		setsMarker, isOutdated bool
	}{
		{unitPath, true, false},
		{manualPath, false, true},
		{unitPath, true, false},
		{manualPath, true, true},
		{unitPath, false, true},
		{unitPath, true, true},
		{unitPath, true, false},
	} {
		marker, err := Open(run.path, pointerPath)
		if err != nil || marker.IsOutdated() != run.isOutdated {
			t.Fatalf("run %d: IsOutdated is %t with the error %v, expected %t", index, marker.IsOutdated(), err, run.isOutdated)
		}
		if run.setsMarker {
			if err := marker.SetPosition(Position{Index: 7}); err != nil || marker.IsOutdated() {
				t.Fatalf("run %d: SetPosition returned %v, and IsOutdated is %t", index, err, marker.IsOutdated())
			}
		}
		marker.Close()
	}
}

func TestUnusablePointerOutdatesNoMarker(t *testing.T) {
	directory := t.TempDir()
	path, shared, link := filepath.Join(directory, "marker"), filepath.Join(directory, "shared"), filepath.Join(directory, "link")
	if err := errors.Join(os.WriteFile(shared, []byte("other"), 0o600), os.Chmod(shared, 0o666), os.Symlink(shared, link)); err != nil {
		t.Fatal(err)
	}
	for _, pointerPath := range []string{shared, link, filepath.Join(directory, "absent", "pointer")} {
		marker, err := Open(path, pointerPath)
		isOutdated := marker.IsOutdated()
		if err := errors.Join(err, marker.SetPosition(Position{Index: 7})); err != nil || isOutdated {
			t.Errorf("with the pointer %s, IsOutdated is %t and the error is %v", pointerPath, isOutdated, err)
		}
		marker.Close()
	}
}
