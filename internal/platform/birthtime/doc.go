// Package birthtime reads the creation time of a file. Linux keeps it through renames and changes of owner, and
// gives every copy a new one.
package birthtime
