package writeepoch

import (
	"errors"
	"net/url"
	"strconv"
	"testing"
)

func admitQuery(t *testing.T, table *Table, userID, query string) error {
	values, err := url.ParseQuery(query)
	if err != nil {
		t.Fatal(err)
	}
	write, err := ParseWrite(userID, values)
	if err != nil {
		return err
	}
	return table.AdmitWrite(write)
}

func TestOnlyAnEarlierEpochOfTheSameClientIsRefused(t *testing.T) {
	var table Table
	counter := NewCounter()
	attempt := counter.BeginWrite("")
	attempt.Abandon()
	abandoned, later, otherClient := attempt.EncodeQuery(), counter.BeginWrite("").EncodeQuery(), NewCounter().BeginWrite("").EncodeQuery()
	for index, step := range []struct {
		userID, query string
		expected      error
	}{
		{"alice", abandoned, nil}, {"alice", later, nil}, {"alice", later, nil}, {"alice", abandoned, ErrSuperseded},
		{"bob", abandoned, ErrSuperseded}, {"alice", otherClient, nil}, {"alice", "", nil},
		{"alice", "client=short&epoch=1", nil}, {"bob", "client=short&epoch=0", nil}, {"alice", "client=short&epoch=0", ErrSuperseded},
	} {
		if err := admitQuery(t, &table, step.userID, step.query); !errors.Is(err, step.expected) {
			t.Errorf("step %d: %v, expected %v", index, err, step.expected)
		}
	}
	for _, malformed := range []string{"client=a", "epoch=1", "client=a&epoch=-1", "client=a&epoch=1&margin=x", "client=a&epoch=1&margin=18446744073709551615"} {
		if admitQuery(t, &table, "alice", malformed) == nil {
			t.Errorf("%q was admitted", malformed)
		}
	}
}

func TestTableKeepsTheLatestClientsInBoundedMemory(t *testing.T) {
	var table Table
	const clientCount = 3*minClientCount + 1
	for index := range clientCount {
		if err := admitQuery(t, &table, "alice", "epoch=1&client="+strconv.Itoa(index)); err != nil {
			t.Fatal(err)
		}
	}
	err := admitQuery(t, &table, "alice", "epoch=0&client="+strconv.Itoa(clientCount-minClientCount))
	if count := len(table.epochs.recent) + len(table.epochs.older); count > 2*minClientCount || !errors.Is(err, ErrSuperseded) {
		t.Errorf("%d entries, and %v for a stale write", count, err)
	}
}
