location.reload();await new Promise(()=>{});
